package shardproof.log.raft.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** Reaches private members of Ratis. Every start and close of a node does, so an upgrade that moves one fails at once. */
final class RatisInternals {
    private RatisInternals() {}

    static Object get(Object owner, String name) {
        try {
            return field(owner, name).get(owner);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    static void set(Object owner, String name, Object value) {
        try {
            field(owner, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    static Object call(Object owner, String name) {
        try {
            Method method = owner.getClass().getDeclaredMethod(name);
            method.setAccessible(true);
            return method.invoke(owner);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    static void call(Object owner, String name, Class<?> type, Object argument) {
        try {
            Method method = owner.getClass().getDeclaredMethod(name, type);
            method.setAccessible(true);
            method.invoke(owner, argument);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static LinkageError changed(ReflectiveOperationException cause) {
        return new LinkageError("Ratis has changed", cause);
    }
}
