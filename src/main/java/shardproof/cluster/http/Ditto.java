package shardproof.cluster.http;

import java.util.List;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.module.SimpleModule;

/**
 * Keeps a job small in a request. Its sources mostly share their path, snapshot and settings, so {@code true} may stand
 * for the value that the field last had. Stored and hashed jobs always spell them out.
 */
final class Ditto {
    private Ditto() {}

    static JacksonModule module() {
        return new SimpleModule().setMixInAnnotation(Job.Source.class, SourceFields.class);
    }

    /** Lends its annotations to the fields of a source. */
    interface SourceFields {
        @JsonSerialize(using = Writer.class)
        @JsonDeserialize(using = TextReader.class)
        String path();

        @JsonSerialize(using = Writer.class)
        @JsonDeserialize(using = TextReader.class)
        String snapshot();

        @JsonSerialize(using = Writer.class)
        @JsonDeserialize(using = SettingsReader.class)
        SideSettings settings();
    }

    static final class Writer extends ValueSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            Object field = List.of(Ditto.class, out.streamWriteContext().currentName());
            if (value.equals(context.getAttribute(field))) {
                out.writeBoolean(true);
            } else {
                context.setAttribute(field, value);
                context.writeValue(out, value);
            }
        }
    }

    static final class TextReader extends ValueDeserializer<String> {
        @Override
        public String deserialize(JsonParser in, DeserializationContext context) {
            return read(in, context, String.class);
        }
    }

    static final class SettingsReader extends ValueDeserializer<SideSettings> {
        @Override
        public SideSettings deserialize(JsonParser in, DeserializationContext context) {
            return read(in, context, SideSettings.class);
        }
    }

    private static <T> T read(JsonParser in, DeserializationContext context, Class<T> type) {
        Object field = List.of(Ditto.class, in.currentName());
        if (!in.hasToken(JsonToken.VALUE_TRUE)) {
            context.setAttribute(field, context.readValue(in, type));
        }
        Object value = context.getAttribute(field);
        return value != null ? type.cast(value) : context.reportInputMismatch(type, "no earlier source has this field");
    }
}
