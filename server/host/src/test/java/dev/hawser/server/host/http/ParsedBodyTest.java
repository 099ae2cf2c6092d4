package dev.hawser.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.server.json.JsonOutline;
import dev.hawser.server.json.TypedJson;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/all-budgets-at-once-exceed-a-small-heap.md. */
class ParsedBodyTest {
    /** The tree of any one of these bodies would not fit. */
    @Test
    void theLargestBodiesOfTinyPartsAreReadCheckedAndShownInASmallHeap() throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx56m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        InASmallHeap.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(child.waitFor()).as(output).isZero();
    }

    static final class InASmallHeap {
        private InASmallHeap() {}

        public static void main(String[] arguments) {
            passes("[{\"a\":1}," + many(500_000, i -> "{}") + "]", "[" + many(500_001, i -> "{}") + "]");
            String fields = many(140_000, i -> '"' + Integer.toString(50_000 + i, 36) + "\":{}");
            passes("{" + fields + ",\"a\":1}", "{" + fields + "}");
            String tiny = "[" + many(1_390_000, i -> "{}") + "]";
            isRefused(commitOf("1", tiny), "more than 1 MiB");
            isRefused(commitOf("[" + many(300_000, i -> "\"a\"") + "]", "1"), "a key may take");
            isRefused(commitOf("1", "{\"$ref\":" + tiny + "}"), "too many parts");
            isRefused("{\"writes\":" + tiny + "}", "10000 writes");
            // A parser must not keep the names of earlier bodies.
            for (int i = 0; i < 1_500; i++) {
                parse("{\"" + i + "n".repeat(40_000) + "\":1}");
            }
        }

        private static void passes(String stored, String withoutA) {
            var unused = new CommitRequest(Arguments.of(parse(commitOf("1", stored))), new NextTry(null));
            byte[] before = objectOf(stored);
            byte[] after = objectOf(withoutA);

            assertThat(Reads.VALUES.ofObject(before).toString().equals(stored)).isTrue();
            assertThat(LostFields.of(before, after, FieldNames.NONE, 9)).containsExactly(List.of("a"));
        }

        private static String many(int count, IntFunction<String> part) {
            var text = new StringBuilder(part.apply(0));
            for (int i = 1; i < count; i++) {
                text.append(',').append(part.apply(i));
            }
            return text.toString();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"$set\":[2,1],\"b\":{\"$set\":[1,2]}}",
                "{\"$record\":{\"$set\":[2,1]}}",
                "{\"$record\":{\"$set\":[1,2]},\"b\":1}",
                "[{\"$ref\":{\"share\":\"s\",\"collection\":\"c\",\"key\":[{\"$integer\":\"9007199254740993\"}],\"generation\":1}},{\"a\":1,\"b\":2},{\"$set\":[]}]",
                "{\"\uD83D\uDEA2\":[0.1,\"\uD83D\uDEA2\",{\"$map\":[[{},null]]}]}",
                "{\"$object\":\"AAEA\"}"
            })
    void aValueIsShownAsItWasSent(String value) {
        assertThat(Reads.VALUES.ofObject(objectOf(value))).hasToString(value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{"a":1,"a":1}]     | Duplicate field 'a'
            1,"value":1         | Duplicate field 'value'
            1}]} {"writes":[{   | Trailing token
            [1e999]             | too large for a float
            ["\\ud800"]         | half a surrogate pair
            {"$map":[[1]]}      | takes pairs
            {"$map":[[1,2,3]]}  | takes pairs
            [[                  | this is not JSON
            """)
    void aFlawIsNamed(String value, String words) {
        isRefused(commitOf("1", value), words);
    }

    private static void isRefused(String body, String words) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new CommitRequest(Arguments.of(parse(body)), new NextTry(null)))
                .withMessageContaining(words);
    }

    private static String commitOf(String key, String value) {
        return "{\"id\":\"00000000-0000000000000001-0000000000000001\",\"writes\":[{\"share\":\"s\",\"collection\":\"c\",\"key\":"
                + key + ",\"value\":" + value + "}]}";
    }

    private static byte[] objectOf(String value) {
        return TypedJson.toObject(parse("{\"value\":" + value + "}").get("value"));
    }

    private static JsonNode parse(String json) {
        return JsonOutline.parse(json.getBytes(StandardCharsets.UTF_8));
    }
}
