package shardproof.cluster.http;

import com.sun.net.httpserver.HttpExchange;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Finds an exchange's channel, which the JDK's server keeps in private fields that {@code jvm.options} opens. A later JDK
 * may move them. The node then serves all the same, since an unnoticed hang-up costs no more than a lost reply.
 */
final class ExchangeChannels {
    private static final String EXCHANGE_CLASS = "sun.net.httpserver.HttpsExchangeImpl";

    /** Empty if this JDK lacks one of them. */
    private final List<Field> path;

    ExchangeChannels() {
        this(List.of("impl", "connection", "chan"));
    }

    ExchangeChannels(List<String> fieldNames) {
        path = resolve(fieldNames);
        if (!areReachable()) {
            LoggerFactory.getLogger(ExchangeChannels.class)
                    .warn("On this JDK a check goes on after its caller has hung up. JDK 25 ends it.");
        }
    }

    boolean areReachable() {
        return !path.isEmpty();
    }

    Optional<SocketChannel> of(HttpExchange exchange) {
        Object owner = exchange;
        try {
            for (Field field : path) {
                owner = field.get(owner);
            }
        } catch (IllegalAccessException | IllegalArgumentException e) {
            return Optional.empty();
        }
        return owner instanceof SocketChannel channel ? Optional.of(channel) : Optional.empty();
    }

    private static List<Field> resolve(List<String> names) {
        List<Field> fields = new ArrayList<>();
        try {
            Class<?> owner = Class.forName(EXCHANGE_CLASS);
            for (String name : names) {
                Field field = owner.getDeclaredField(name);
                field.setAccessible(true);
                fields.add(field);
                owner = field.getType();
            }
            return owner == SocketChannel.class ? fields : List.of();
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            return List.of();
        }
    }
}
