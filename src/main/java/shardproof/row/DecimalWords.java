package shardproof.row;

import com.google.common.math.LongMath;

/** Encodes a batch of decimals as {@link ValueWriter#putDecimal(long, int)} does, in loops that the compiler vectorises. */
final class DecimalWords {
    /** Its product with 5 is 1, modulo 2^64. */
    private static final long INVERSE_OF_5 = 0xcccc_cccc_cccc_cccdL;

    private DecimalWords() {}

    /** Turns scales and unscaled values into their payloads' first and second words. */
    static void encode(long[] scales, long[] digits, int from, int to) {
        while (anyEndsInFourZeros(digits, from, to)) {
            stripZeros(4, scales, digits, from, to);
        }
        stripZeros(2, scales, digits, from, to);
        stripZeros(1, scales, digits, from, to);
        pack(scales, digits, from, to);
    }

    /** -1 unless the number with this product by the inverse of {@code 5^n} is a multiple of {@code 10^n}. */
    private static long isNoMultiple(long product, long most, long lowBits) {
        // Only the multiples of 5^n give a product that is small enough to be their quotient.
        return ((most - product) | (most + product) | -(product & lowBits)) >> 63;
    }

    private static void stripZeros(int zeros, long[] scales, long[] digits, int from, int to) {
        long inverse = LongMath.pow(INVERSE_OF_5, zeros);
        long most = Long.MAX_VALUE / LongMath.pow(5, zeros);
        long lowBits = (1L << zeros) - 1;
        for (int i = from; i < to; i++) {
            long product = digits[i] * inverse;
            long kept = isNoMultiple(product, most, lowBits);
            digits[i] = (digits[i] & kept) | (product >> zeros & ~kept);
            scales[i] -= zeros & ~kept;
        }
    }

    private static boolean anyEndsInFourZeros(long[] digits, int from, int to) {
        long inverse = LongMath.pow(INVERSE_OF_5, 4);
        long found = 0;
        for (int i = from; i < to; i++) {
            found |= digits[i] & ~isNoMultiple(digits[i] * inverse, Long.MAX_VALUE / 625, 0xf);
        }
        return found != 0;
    }

    private static void pack(long[] scales, long[] digits, int from, int to) {
        for (int i = from; i < to; i++) {
            long number = digits[i];
            long unlessZero = (number | -number) >> 63;
            scales[i] = (scales[i] << Integer.SIZE & unlessZero) | number >>> Integer.SIZE;
            digits[i] = number << Integer.SIZE;
        }
    }
}
