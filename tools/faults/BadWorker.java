import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An agent that stands in for a faulty machine. It takes each order out of the file that its argument names.
 *
 * <ul>
 *   <li>A number flips one bit of the first hash in that batch of rows from now. 0 ends every fault.
 *   <li>{@code hashes} does so in every batch.
 *   <li>{@code reads} flips one bit in every read of a local Parquet file.
 * </ul>
 */
public final class BadWorker implements ClassFileTransformer {
    private static final AtomicLong BATCHES_LEFT = new AtomicLong();
    private static volatile String order = "0";

    public static void premain(String file, Instrumentation jvm) {
        jvm.addTransformer(new BadWorker());
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
                .scheduleWithFixedDelay(() -> takeOrder(Path.of(file)), 50, 50, TimeUnit.MILLISECONDS);
    }

    private static void takeOrder(Path file) {
        if (!Files.exists(file)) {
            return;
        }
        try {
            order = Files.readString(file);
            Files.delete(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        BATCHES_LEFT.set(order.matches("\\d+") ? Long.parseLong(order) : 0);
    }

    public static void afterHashing(long[] hashes) {
        if (BATCHES_LEFT.decrementAndGet() == 0 || order.equals("hashes")) {
            hashes[0] ^= 1L << 40;
            System.err.println("FLIPPED");
        }
    }

    public static void afterReading(Object file, MemorySegment bytes) {
        if (order.equals("reads") && bytes.byteSize() > 0 && file.toString().contains(".parquet")) {
            ThreadLocalRandom dice = ThreadLocalRandom.current();
            long at = dice.nextLong(bytes.byteSize());
            bytes.set(ValueLayout.JAVA_BYTE, at, (byte) (bytes.get(ValueLayout.JAVA_BYTE, at) ^ 1 << dice.nextInt(8)));
            System.err.println("FLIPPED");
        }
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        return switch (name) {
            case "shardproof/scan/RowHash" -> hook(bytes, "finish([J)V", "afterHashing", "([J)V", 1);
            case "shardproof/store/local/LocalStore" ->
                hook(
                        bytes,
                        "read(Lshardproof/store/StoredFile;JLjava/lang/foreign/MemorySegment;)V",
                        "afterReading",
                        "(Ljava/lang/Object;Ljava/lang/foreign/MemorySegment;)V",
                        1,
                        4);
            case null, default -> null;
        };
    }

    /** Has a method pass the arguments in these slots to one of this class before it returns. */
    private static byte[] hook(byte[] bytes, String signature, String callee, String type, int... slots) {
        ClassTransform call = ClassTransform.transformingMethodBodies(
                method -> signature.equals(
                        method.methodName().stringValue() + method.methodType().stringValue()),
                (code, element) -> {
                    if (element instanceof ReturnInstruction) {
                        for (int slot : slots) {
                            code.aload(slot);
                        }
                        code.invokestatic(ClassDesc.of("BadWorker"), callee, MethodTypeDesc.ofDescriptor(type));
                    }
                    code.with(element);
                });
        return ClassFile.of().transformClass(ClassFile.of().parse(bytes), call);
    }
}
