package shardproof.common;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that shows one of the known issues in README.md. It must fail an assertion, and is then reported as
 * skipped. Once it passes it fails, so that the mark and the known issue go with the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expectation.class)
public @interface KnownBug {
    /** The bug, in a few words. */
    String value();

    final class Expectation implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            String bug = method.getExecutable().getAnnotation(KnownBug.class).value();
            try {
                test.proceed();
            } catch (AssertionError expected) {
                Assumptions.abort("known bug: " + bug + ": " + expected.getMessage());
            }
            throw new AssertionError("this known bug no longer shows: " + bug);
        }
    }
}
