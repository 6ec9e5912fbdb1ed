package shardproof.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** A shard rule other than {@code modulo}, for a column whose values come from a pool. It shares no code with the product's rules. */
record RandomRule(String name, String settings, ToIntFunction<Object> shardOf) {

    static RandomRule of(Dice dice, Field field, int count) {
        Type type = field.type();
        if (type == Type.INT
                && Integer.bitCount(count) == 1
                && field.pool().stream().allMatch(value -> ((BigInteger) value).bitLength() < Long.SIZE)
                && !dice.oneIn(3)) {
            return new RandomRule("vitess", "", value -> vitess((BigInteger) value, count));
        }
        if ((type == Type.INT || type == Type.DATE)
                && count > 1
                && field.pool().size() >= count
                && dice.nextBoolean()) {
            Comparator<Object> order = Comparator.comparing(Type::position);
            List<Object> bounds = dice.shuffled(field.pool()).stream()
                    .limit(count - 1)
                    .sorted(order)
                    .toList();
            return new RandomRule(
                    "range",
                    ", bounds: "
                            + bounds.stream()
                                    .map(bound -> "'" + Type.text(bound) + "'")
                                    .toList(),
                    value -> (int) bounds.stream()
                            .filter(bound -> order.compare(bound, value) <= 0)
                            .count());
        }
        if (List.of(Type.INT, Type.STRING, Type.UUID).contains(type) && dice.oneIn(3)) {
            return new RandomRule("crc32", "", value ->
                    (int) (Hashing.crc32().hashString(Type.text(value), UTF_8).padToLong() % count));
        }
        return new RandomRule("map", ", map: shards.csv", _ -> dice.nextInt(count));
    }

    @SuppressWarnings("InsecureCryptoUsage") // Vitess hashes with it.
    private static int vitess(BigInteger value, int count) {
        try {
            Cipher des = Cipher.getInstance("DES/ECB/NoPadding");
            des.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(new byte[8], "DES"));
            return Byte.toUnsignedInt(des.doFinal(Longs.toByteArray(value.longValue()))[0]) * count / 256;
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }
}
