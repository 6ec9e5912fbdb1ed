package shardproof.generate;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.parquet.io.api.Binary;

/** A type of a {@link TrainingTable}'s values, each of which follows from a number, with the ways in which writers store it. */
record TrainingType(String name, List<Form> forms) {
    /** A physical type and its annotation, as in a Parquet schema. {@code value} gives a boxed primitive or a {@link Binary}. */
    record Form(String physical, String annotation, LongFunction<Object> value) {}

    private static final long FIRST_MICROS = 1_700_000_000_000_000L;

    static final TrainingType INT = of("int", new Form("int64", "", n -> n), new Form("int32", "", n -> (int) n));
    static final TrainingType BOOL = of("bool", new Form("boolean", "", n -> n % 3 == 0));
    static final TrainingType FLOAT = of("float", new Form("double", "", n -> (n - 50) / 7.0));
    static final TrainingType DATE = of("date", new Form("int32", "(DATE)", n -> (int) (n % 30_000)));
    static final TrainingType DECIMAL = of(
            "decimal",
            new Form("int64", "(DECIMAL(18,2))", n -> n - 50),
            new Form("fixed_len_byte_array(16)", "(DECIMAL(38,2))", n -> wide((n - 50) >> 63, n - 50)),
            text(n -> BigDecimal.valueOf(n - 50, 2).toPlainString()));
    static final TrainingType TIMESTAMP = of(
            "timestamp",
            new Form("int64", "(TIMESTAMP(MICROS,true))", TrainingType::micros),
            new Form("int64", "(TIMESTAMP(NANOS,false))", n -> micros(n) * 1000),
            text(n -> Instant.EPOCH
                    .plus(micros(n), ChronoUnit.MICROS)
                    .toString()
                    .replace('T', ' ')
                    .replace("Z", "+00")));

    /** Its remainder by a power of two is that of the number. */
    static final TrainingType UUID = of(
            "uuid",
            new Form("fixed_len_byte_array(16)", "(UUID)", n -> wide(Mix.of(n, 0), n)),
            text(n -> new java.util.UUID(Mix.of(n, 0), n).toString()));

    static final TrainingType NAME = of("string", text(n -> "name-" + Long.toString(n * n, 36)));
    static final TrainingType PHRASE = prose("string", 8);
    static final TrainingType TEXT = prose("json", 200);

    /** Some are long enough to be hashed by themselves. */
    static final TrainingType BYTES = of("bytes", new Form("binary", "", n -> {
        var noise = ByteBuffer.allocate(Long.BYTES * (1 + Mix.below(Mix.of(n, 0), 4 << (n % 9))));
        while (noise.hasRemaining()) {
            noise.putLong(Mix.of(n, noise.position()));
        }
        return Binary.fromConstantByteArray(noise.array());
    }));

    private static TrainingType of(String name, Form... forms) {
        return new TrainingType(name, List.of(forms));
    }

    private static TrainingType prose(String name, int mostWords) {
        return of(name, new Form("binary", "(STRING)", n -> {
            int words = 1 + Mix.below(Mix.of(n, 0), n % 500 == 499 ? 50 * mostWords : mostWords);
            return Prose.words(n, words);
        }));
    }

    private static Form text(LongFunction<String> text) {
        return new Form("binary", "(STRING)", n -> Binary.fromString(text.apply(n)));
    }

    private static long micros(long number) {
        return FIRST_MICROS + number * 1_234_567;
    }

    private static Binary wide(long high, long low) {
        return Binary.fromConstantByteArray(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }
}
