package shardproof.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Remembers each entry without its padding of spaces, and replies with its place in the list. */
public final class ListMachine implements Machine {
    private static final byte[] DOUBT = {0};

    private final List<String> entries = new ArrayList<>();
    private int restores;
    private int doubts;
    public volatile Runnable beforeApply = () -> {};

    public static byte[] entry(String text) {
        return text.getBytes(UTF_8);
    }

    public static byte[] padded(String text, int bytes) {
        return entry(text + " ".repeat(bytes - text.length()));
    }

    public synchronized List<String> entries() {
        return List.copyOf(entries);
    }

    public synchronized int doubts() {
        return doubts;
    }

    public synchronized int restores() {
        return restores;
    }

    @Override
    public byte[] apply(byte[] entry) {
        beforeApply.run();
        synchronized (this) {
            if (Arrays.equals(entry, DOUBT)) {
                doubts++;
                return entry;
            }
            entries.add(new String(entry, UTF_8).strip());
            return entry(Integer.toString(entries.size() - 1));
        }
    }

    @Override
    public synchronized void snapshot(OutputStream out) throws IOException {
        var data = new DataOutputStream(out);
        data.writeInt(entries.size());
        for (String entry : entries) {
            data.writeUTF(entry);
        }
    }

    @Override
    public synchronized void restore(InputStream in) throws IOException {
        var data = new DataInputStream(in);
        entries.clear();
        for (int left = data.readInt(); left > 0; left--) {
            entries.add(data.readUTF());
        }
        restores++;
    }

    @Override
    public byte[] doubtEntry(String cause) {
        return DOUBT.clone();
    }

    @Override
    public byte[] recoveryEntry(String cause) {
        return entry("recovered: " + cause);
    }
}
