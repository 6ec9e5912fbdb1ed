package shardproof.common;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** Kernels take other branches for AVX2 than for AVX-512, so their tests run again in a JVM with vectors of that width. */
@Tag("slow")
class NarrowVectorsTest {
    @Test
    void theKernelsPassTheirTests(@TempDir Path folder) throws IOException, InterruptedException {
        Jvm.run(List.of("-XX:MaxVectorSize=32"), NarrowVectorsTest.class, folder)
                .assertSucceeded();
    }

    static void main() throws ReflectiveOperationException {
        VectorChoice.loadModule();
        runAll(make("format.codec.SnappyTest", make("format.codec.VectorSnappy")));
        runAll(make("format.parquet.UnpackerTest"));
        runAll(make("row.CopiesTest"));
        runAll(make("scan.RowHashTest", make("scan.VectorNh")));
    }

    private static Object make(String name, Object... arguments) throws ReflectiveOperationException {
        var constructor = Class.forName("shardproof." + name).getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }

    private static void runAll(Object tests) {
        for (Method test :
                AnnotationSupport.findAnnotatedMethods(tests.getClass(), Test.class, HierarchyTraversalMode.TOP_DOWN)) {
            ReflectionSupport.invokeMethod(test, tests);
        }
    }
}
