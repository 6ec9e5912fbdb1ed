package shardproof.cluster.http;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import shardproof.common.Json;
import tools.jackson.databind.node.ObjectNode;

/** Derives OpenAPI schemas from the records that travel. */
final class Schemas {
    /** Every record met so far, by name. */
    final ObjectNode byName = Json.MAPPER.createObjectNode();

    ObjectNode schema(Type type) {
        ObjectNode schema = Json.MAPPER.createObjectNode();
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            return arguments.length == 1
                    ? schema.put("type", "array").set("items", schema(arguments[0]))
                    : schema.put("type", "object").set("additionalProperties", schema(arguments[1]));
        }
        Class<?> plain = (Class<?>) type;
        if (plain.isEnum()) {
            return schema.put("type", "string").set("enum", Json.MAPPER.valueToTree(plain.getEnumConstants()));
        }
        return switch (plain.getSimpleName()) {
            case "String", "Place" -> schema.put("type", "string");
            case "LocalDate" -> schema.put("type", "string").put("format", "date");
            case "byte[]" -> schema.put("type", "string").put("format", "byte");
            case "boolean", "Boolean" -> schema.put("type", "boolean");
            case "int", "Integer" -> schema.put("type", "integer").put("format", "int32");
            case "long", "Long" -> schema.put("type", "integer").put("format", "int64");
            case "Double" -> schema.put("type", "number");
            default -> schema.put("$ref", "#/components/schemas/" + define(plain));
        };
    }

    private String define(Class<?> record) {
        String name = record.getName().replaceAll(".*\\.|\\$", "");
        if (byName.has(name)) {
            return name;
        }
        ObjectNode schema = byName.putObject(name).put("type", "object");
        ObjectNode properties = schema.putObject("properties");
        for (RecordComponent component : record.getRecordComponents()) {
            properties.set(component.getName(), schema(component.getGenericType()));
        }
        Arrays.stream(record.getRecordComponents())
                .filter(RequiredFields::isRequired)
                .forEach(component -> schema.withArrayProperty("required").add(component.getName()));
        return name;
    }
}
