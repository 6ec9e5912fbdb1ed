package shardproof.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class EncodingTest {
    private record Raw(int tag, ByteBuffer bytes) {}

    private record Nested(int tag, List<Object> parts) {}

    /** An encoding that can be decoded, with no help from the job, gives different rows different bytes. */
    @Test
    void everyRowDecodesToItsValues() {
        Random random = new Random(3);
        Encoder encoder = new Encoder();
        for (int i = 0; i < 20_000; i++) {
            encoder.clear();
            List<Object> written = new ArrayList<>();
            for (int column = random.nextInt(8); column > 0; column--) {
                written.add(putRandom(random, encoder));
            }
            assertThat(decodeAll(ByteBuffer.wrap(encoder.toByteArray()))).isEqualTo(written);
        }
    }

    @Test
    void aNumberHasOneEncodingWhicheverWayItComes() {
        Random random = new Random(4);
        for (int i = 0; i < 20_000; i++) {
            long number = (random.nextLong() >> random.nextInt(64)) * (random.nextBoolean() ? 1 : 1000);
            int scale = random.nextInt(-5, 25);
            Encoder small = new Encoder();
            small.putInt(number);
            small.putDecimal(number, scale);
            Encoder large = new Encoder();
            large.putInt(BigInteger.valueOf(number));
            large.putDecimal(BigDecimal.valueOf(number, scale).setScale(scale + random.nextInt(30)));
            assertThat(large.toByteArray()).isEqualTo(small.toByteArray());
        }
    }

    @Test
    void thePublishedVectorsHold() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("journal/row-encoding.md")).stream()
                .dropWhile(line -> !line.equals("| Type | Value | Encoding |"))
                .skip(2)
                .takeWhile(line -> line.startsWith("|"))
                .toList();
        assertThat(lines).hasSizeGreaterThan(ColumnType.values().length);
        for (String line : lines) {
            List<String> cells = Splitter.on('|').trimResults().splitToList(line.replace("`", ""));
            assertThat(HexFormat.of().formatHex(published(Column.parse("", cells.get(1)), cells.get(2))))
                    .as(line)
                    .isEqualTo(cells.get(3).replace(" ", ""));
        }
    }

    /** No text stands for a map or a struct, so the page gives their parts in turn. */
    private static byte[] published(Column column, String text) {
        Encoder encoder = new Encoder();
        switch (column.type()) {
            case LIST -> encoder.putText(column, text.getBytes(UTF_8), 0, text.length());
            case MAP, STRUCT -> {
                encoder.begin(column.type());
                List<String> parts = Splitter.onPattern("[:,] ").splitToList(text);
                for (int i = 0; i < parts.size(); i++) {
                    ColumnType type = column.children().get(i % 2).type();
                    encoder.putEncoded(parts.get(i).equals("NULL") ? new byte[5] : Values.parse(type, parts.get(i)), 0);
                }
                encoder.end();
            }
            default -> encoder.putEncoded(Values.parse(column.type(), text), 0);
        }
        return encoder.toByteArray();
    }

    private static Object putRandom(Random random, Encoder encoder) {
        BigInteger number = new BigInteger(random.nextInt(60, 140) - random.nextInt(60), random);
        number = random.nextBoolean() ? number.not() : number;
        List<ColumnType> types = List.of(ColumnType.values());
        if (random.nextInt(types.size()) == 0) {
            encoder.putNull();
            return Optional.empty();
        }
        ColumnType type = types.get(random.nextInt(types.size()));
        return switch (type) {
            case BOOL -> {
                encoder.putBool(number.testBit(0));
                yield number.testBit(0);
            }
            case INT -> {
                encoder.putInt(number);
                yield number;
            }
            case DECIMAL -> {
                BigDecimal value = new BigDecimal(number, random.nextInt(-40, 40));
                encoder.putDecimal(value);
                yield value.stripTrailingZeros();
            }
            case FLOAT -> {
                double value = Double.longBitsToDouble(random.nextLong());
                encoder.putFloat(value);
                yield value;
            }
            case STRING, BYTES, JSON -> {
                // Small bytes look like tags and lengths.
                byte[] bytes = new byte[random.nextInt(40)];
                for (int i = 0; i < bytes.length; i++) {
                    bytes[i] = (byte) Math.max(0, random.nextInt(-10, 11));
                }
                encoder.putBytes(type, bytes, 0, bytes.length);
                yield new Raw(Encoding.tag(type), ByteBuffer.wrap(bytes));
            }
            case UUID -> {
                UUID value = new UUID(random.nextLong(), random.nextLong());
                encoder.putUuid(value.getMostSignificantBits(), value.getLeastSignificantBits());
                yield value;
            }
            case DATE -> {
                encoder.putDate(number.intValue());
                yield LocalDate.ofEpochDay(number.intValue());
            }
            case TIMESTAMP -> {
                long nanos = random.nextLong();
                encoder.putTimestamp(number.intValue(), nanos);
                yield Instant.ofEpochSecond(number.intValue(), nanos);
            }
            case TIME -> {
                LocalTime value = LocalTime.ofNanoOfDay(random.nextLong(86_400_000_000_000L));
                encoder.putTime(value.toNanoOfDay());
                yield value;
            }
            case INTERVAL -> {
                long nanos = random.nextLong();
                long days = random.nextLong();
                encoder.putInterval(number.longValue(), days, number.intValue(), nanos);
                yield List.of(number.longValue(), days, Duration.ofSeconds(number.intValue(), nanos));
            }
            case JSONB, LIST, STRUCT -> {
                encoder.begin(type);
                List<Object> parts = new ArrayList<>();
                for (int part = random.nextInt(4); part > 0; part--) {
                    parts.add(putRandom(random, encoder));
                }
                encoder.end();
                yield new Nested(Encoding.tag(type), parts);
            }
            case MAP -> {
                encoder.begin(type);
                Map<Object, Object> entries = new HashMap<>();
                for (long key : random.longs(random.nextInt(4)).toArray()) {
                    encoder.putInt(key);
                    entries.put(BigInteger.valueOf(key), putRandom(random, encoder));
                }
                encoder.end();
                yield entries;
            }
        };
    }

    /** Written from docs/encoding.md, and sharing nothing with the encoder. */
    private static Object decode(ByteBuffer row) {
        int tag = row.get();
        byte[] bytes = new byte[row.getInt()];
        row.get(bytes);
        ByteBuffer payload = ByteBuffer.wrap(bytes);
        return switch (tag) {
            case 0 -> Optional.empty();
            case 1 -> payload.get() == 1;
            case 2 -> new BigInteger(bytes);
            case 3 -> new BigDecimal(new BigInteger(bytes, 4, bytes.length - 4), payload.getInt());
            case 4 -> payload.getDouble();
            case 5, 6, 10 -> new Raw(tag, payload);
            case 7 -> new UUID(payload.getLong(), payload.getLong());
            case 8 -> LocalDate.ofEpochDay(payload.getLong());
            case 9 -> Instant.ofEpochSecond(payload.getLong(), payload.getInt());
            case 11 -> LocalTime.ofNanoOfDay(payload.getLong());
            case 12, 13, 15 -> new Nested(tag, decodeAll(payload));
            case 14 ->
                Lists.partition(decodeAll(payload), 2).stream()
                        .collect(Collectors.toMap(List::getFirst, List::getLast));
            case 16 ->
                List.of(payload.getLong(), payload.getLong(), Duration.ofSeconds(payload.getLong(), payload.getInt()));
            default -> throw new AssertionError("tag " + tag);
        };
    }

    private static List<Object> decodeAll(ByteBuffer values) {
        List<Object> decoded = new ArrayList<>();
        while (values.hasRemaining()) {
            decoded.add(decode(values));
        }
        return decoded;
    }
}
