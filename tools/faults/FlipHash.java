import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.concurrent.atomic.AtomicInteger;

/** An agent that stands in for a faulty core. It flips one bit of the first hash in the hundredth batch of rows. */
public final class FlipHash implements ClassFileTransformer {
    private static final AtomicInteger BATCHES = new AtomicInteger();

    public static void premain(String arguments, Instrumentation jvm) {
        jvm.addTransformer(new FlipHash());
    }

    public static void after(long[] hashes) {
        if (BATCHES.incrementAndGet() == 100) {
            hashes[0] ^= 1L << 40;
            System.err.println("FLIPPED");
        }
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        if (!"shardproof/scan/RowHash".equals(name)) {
            return null;
        }
        CodeTransform flip = (code, element) -> {
            if (element instanceof ReturnInstruction) {
                code.aload(1).invokestatic(ClassDesc.of("FlipHash"), "after", MethodTypeDesc.ofDescriptor("([J)V"));
            }
            code.with(element);
        };
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(bytes),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString("finish"), flip));
    }
}
