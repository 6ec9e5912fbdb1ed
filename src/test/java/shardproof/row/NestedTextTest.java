package shardproof.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;
import shardproof.common.Json;

class NestedTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        jsonb              | { "b" : 1.50, "a" : "\\u00e9" }    | {"a": "é", "b": 1.5}
        jsonb              | [1e2, -0, 0.10, null, false]     | [100, 0, 0.1, null, false]
        jsonb              | "\\ud83d\\ude00"                   | "😀"
        jsonb              | 0.12345678901234567890123456789  | 0.12345678901234567890123456789
        jsonb              | {"a": {"d": [], "c": {}}}        | {"a": {"c": {}, "d": []}}
        time               | 24:00:00                         | 24:00:00
        time               | 10:00                            | 10:00:00
        time               | 23:59:59.000000001               | 23:59:59.000000001
        list<string>       | {a,"NULL",NULL,"","b,\\"\\\\"}       | ["a", "NULL", null, "", "b,\\"\\\\"]
        list<list<int>>    | {{1,2},{NULL,-4}}                | [[1, 2], [null, -4]]
        list<list<int>>    | {}                               | []
        list<bool>         | {t,f}                            | [true, false]
        list<float>        | {1.5,NaN}                        | [1.5, NaN]
        list<bytes>        | {"\\\\x00ff","\\\\x"}                | ["00ff", ""]
        list<timestamp>    | {"2027-01-05 15:00:00+01"}       | ["2027-01-05T14:00:00Z"]
        list<jsonb>        | {"{\\"a\\": 1}","null",NULL}       | [{"a": 1}, null, null]
        """)
    void textIsReadByItsMeaning(String type, String text, String shown) {
        Column column = Column.parse("c", type);
        assertThat(Values.text(column, encode(column, text.getBytes(UTF_8)))).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        jsonb           | {"secret": 1, "secret": 1}
        jsonb           | {"secret": 1, "b": 2, "\\u0073ecret": 3}
        jsonb           | "secret\\ud83d"
        jsonb           | {"secret\\ude00": 1}
        jsonb           | "secret" 1
        jsonb           | {"secret": 1
        jsonb           | {"secret": 01}
        jsonb           | {"secret": 1e9999}
        jsonb           | secret
        jsonb           | ~ ~
        time            | 10:00+05:30
        time            | 24:00:01
        time            | 10:00:00 BC
        int             | 007
        int             | +7
        int             | -0
        int             | secret
        uuid            | secret
        date            | secret
        list<int>       | [0:2]={1,2,3}
        list<int>       | {007}
        list<int>       | {{1}}
        list<list<int>> | {1}
        list<string>    | {secret, b}
        list<string>    | {secret,null}
        list<string>    | {secret,}
        list<string>    | {"secret\\"}
        list<string>    | {secret}x
        list<bytes>     | {secret}
        map<int, int>   | secret
        """)
    void aFaultQuotesNoValue(String type, String text) {
        assertThatThrownBy(() -> encode(Column.parse("c", type), text.getBytes(UTF_8)))
                .isInstanceOf(InvalidValueException.class)
                .hasMessageNotContainingAny("secret", "007");
    }

    /** Each character is one byte: an overlong quote, a surrogate, latin1, a byte order mark and UTF-16. */
    @ParameterizedTest
    @ValueSource(strings = {"\"\300\242\"", "\"\355\240\275\"", "\"\351\"", "\357\273\2771", "\0[\0]"})
    void jsonbIsOnlyUtf8(String bytes) {
        assertThatThrownBy(() -> encode(Column.parse("c", "jsonb"), bytes.getBytes(ISO_8859_1)))
                .isInstanceOf(InvalidValueException.class);
    }

    @Test
    void whatJsonKeepsApartStaysApart() {
        List<String> texts = List.of(
                "{}",
                "[]",
                "null",
                "[null]",
                "[[]]",
                "{\"a\":null}",
                "1",
                "\"1\"",
                "[1,2]",
                "[2,1]",
                "[[1],2]",
                "[[1,2]]");
        assertThat(texts.stream().map(text -> new String(Values.parse(ColumnType.JSONB, text), ISO_8859_1)))
                .doesNotHaveDuplicates();
    }

    @Test
    void whatAnEarlierReleaseReadCanStillBeReadForAnAudit() {
        for (String text : List.of("007", "+7", "0".repeat(149_000) + "7")) {
            byte[] bytes = text.getBytes(UTF_8);
            for (ColumnType type : List.of(ColumnType.INT, ColumnType.DECIMAL)) {
                Encoder lenient = new Encoder();
                lenient.putTextLeniently(type, bytes, 0, bytes.length);
                assertThat(lenient.toByteArray()).isEqualTo(Values.parse(type, "7"));
            }
            assertThatThrownBy(() -> encode(new Column("c", ColumnType.INT), bytes))
                    .isInstanceOf(InvalidValueException.class)
                    .hasMessageContaining("which an int would lose");
        }
        assertThatThrownBy(() ->
                        encode(Column.parse("c", "decimal"), "7".repeat(149_000).getBytes(UTF_8)))
                .hasMessageContaining("4000 digits");
    }

    @Test
    void aTypeReadsBackFromItsTextAndItsJson() {
        Column column = Column.parse("c", "STRUCT< z:int,`a b``` : map<uuid,list<struct<x: jsonb>>> >");
        assertThat(column.typeText()).isEqualTo("struct<`a b```: map<uuid, list<struct<x: jsonb>>>, z: int>");
        assertThat(Column.parse("c", column.typeText())).isEqualTo(column);
        assertThat(Json.parse(Json.bytes(column), Column.class)).isEqualTo(column);
        assertThat(Json.bytes(Column.parse("c", "int"))).asString(UTF_8).isEqualTo("{\"name\":\"c\",\"type\":\"INT\"}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "text",
                "list",
                "list<>",
                "list<int",
                "list<int,int>",
                "map<int>",
                "struct<int>",
                "struct<a:int,a:int>",
                "int>"
            })
    void aMalformedTypeIsRefused(String type) {
        assertThatThrownBy(() -> Column.parse("c", type)).isInstanceOf(BadInputException.class);
    }

    @Test
    void typesNestToTheStatedDepthOnly() {
        String deepest = "list<".repeat(Column.MAX_DEPTH) + "int" + ">".repeat(Column.MAX_DEPTH);
        assertThat(Column.parse("c", deepest).typeText()).isEqualTo(deepest);
        assertThatThrownBy(() -> Column.listOf("c", Column.parse("c", deepest))).hasMessageContaining("32 deep");
        assertThatThrownBy(() -> Column.parse("c", "list<".repeat(100_000))).hasMessageContaining("32 deep");
    }

    /** Goes through a vector, as the reader does. */
    private static byte[] encode(Column column, byte[] text) {
        ColumnVector vector = new ColumnVector(column.type(), 2);
        vector.putNull();
        vector.putText(column, text, 0, text.length);
        Encoder encoder = new Encoder();
        vector.encode(1, encoder);
        return encoder.toByteArray();
    }
}
