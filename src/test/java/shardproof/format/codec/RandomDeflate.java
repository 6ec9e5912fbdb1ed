package shardproof.format.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Writes sound streams that no compressor would: codes of any shape, whose rarest symbols may be the most used. */
final class RandomDeflate {
    private static final int[] HEADER_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
    private static final int END = 256;

    private final Random random;
    private final BitSet bits = new BitSet();
    private int written;
    private int length;

    RandomDeflate(Random random, int mostTokens) {
        this.random = random;
        for (int blocks = random.nextInt(1, 4); blocks > 0; blocks--) {
            writeBlock(blocks == 1, random.nextInt(mostTokens));
        }
    }

    byte[] stream() {
        return Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(written, Byte.SIZE));
    }

    /** Of the content. */
    int length() {
        return length;
    }

    private void writeBlock(boolean last, int tokens) {
        put(last ? 1 : 0, 1);
        boolean fixed = random.nextInt(8) == 0;
        put(fixed ? 1 : 2, 2);
        Code literals = fixed
                ? new Code(IntStream.range(0, 288)
                        .map(s -> s < 144 || s >= 280 ? 8 : s < END ? 9 : 7)
                        .toArray())
                : randomCode(286, END, 'a');
        Code distances = fixed ? new Code(IntStream.range(0, 32).map(_ -> 5).toArray()) : randomCode(30, 0, 29);
        if (!fixed) {
            writeLengths(literals, distances);
        }
        double evenShare = random.nextBoolean() ? 0.002 : random.nextDouble();
        for (int token = 0; token < tokens; token++) {
            int symbol = literals.draw(random.nextDouble() < evenShare);
            if (symbol < END) {
                literals.put(symbol);
                length++;
            } else if (symbol > END && symbol < 286) {
                writeMatch(literals, symbol, distances, distances.draw(random.nextDouble() < evenShare));
            }
        }
        literals.put(END);
    }

    /** The header's own code gives four bits to each length. */
    private void writeLengths(Code literals, Code distances) {
        put(literals.lengths.length - 257, 5);
        put(distances.lengths.length - 1, 5);
        put(HEADER_ORDER.length - 4, 4);
        Arrays.stream(HEADER_ORDER).forEach(symbol -> put(symbol < 16 ? 4 : 0, 3));
        IntStream.concat(Arrays.stream(literals.lengths), Arrays.stream(distances.lengths))
                .forEach(each -> put(Integer.reverse(each) >>> 28, 4));
    }

    private void writeMatch(Code literals, int symbol, Code distances, int far) {
        int near = symbol - 257;
        int nearBits = near < 8 || near == 28 ? 0 : near / 4 - 1;
        int farBits = Math.max(0, far / 2 - 1);
        int nearExtra = random.nextInt(1 << nearBits);
        int farExtra = random.nextInt(8) == 0 ? (1 << farBits) - 1 : random.nextInt(1 << farBits);
        if (far < 30 && 1 + (far < 2 ? far : (2 + far % 2) << farBits) + farExtra <= length) {
            literals.put(symbol);
            put(nearExtra, nearBits);
            distances.put(far);
            put(farExtra, farBits);
            length += (near == 28 ? 258 : 3 + (near < 8 ? near : (4 + near % 4) << nearBits)) + nearExtra;
        }
    }

    /** Splits leaves of a tree, the newest more or less often, and deals them out. Two symbols always get one. */
    private Code randomCode(int symbols, int first, int second) {
        List<Integer> leaves = new ArrayList<>(List.of(1, 1));
        double deep = random.nextDouble() / 2;
        for (int count = random.nextBoolean() ? symbols : random.nextInt(2, symbols); leaves.size() < count; ) {
            int leaf = random.nextDouble() < deep ? leaves.size() - 1 : random.nextInt(leaves.size());
            if (leaves.get(leaf) < 15) {
                leaves.set(leaf, leaves.get(leaf) + 1);
                leaves.add(leaves.get(leaf));
            }
        }
        Collections.shuffle(leaves, random);
        List<Integer> order = new ArrayList<>(IntStream.range(0, symbols)
                .filter(s -> s != first && s != second)
                .boxed()
                .toList());
        Collections.shuffle(order, random);
        order.addAll(0, List.of(first, second));
        int[] lengths = new int[symbols];
        for (int leaf = 0; leaf < leaves.size(); leaf++) {
            lengths[order.get(leaf)] = leaves.get(leaf);
        }
        return new Code(lengths);
    }

    private void put(int value, int count) {
        for (int bit = 0; bit < count; bit++) {
            bits.set(written++, (value >> bit & 1) != 0);
        }
    }

    private final class Code {
        private final int[] lengths;
        private final int[] codewords;
        private final int[] used;

        /** The symbol whose codeword starts each number of 15 bits. */
        private final int[] byBits = new int[1 << 15];

        Code(int[] lengths) {
            this.lengths = lengths;
            codewords = new int[lengths.length];
            used = IntStream.range(0, lengths.length)
                    .filter(s -> lengths[s] > 0)
                    .toArray();
            for (int size = 1, next = 0; size <= 15; size++) {
                for (int symbol : used) {
                    if (lengths[symbol] == size) {
                        codewords[symbol] = Integer.reverse(next) >>> 17;
                        Arrays.fill(byBits, next, next + (1 << (15 - size)), symbol);
                        next += 1 << (15 - size);
                    }
                }
            }
        }

        int draw(boolean evenly) {
            return evenly ? used[random.nextInt(used.length)] : byBits[random.nextInt(byBits.length)];
        }

        void put(int symbol) {
            RandomDeflate.this.put(codewords[symbol], lengths[symbol]);
        }
    }
}
