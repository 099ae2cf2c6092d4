package dev.hawser.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.values.Values;
import org.junit.jupiter.api.Test;

class NamedFieldsTest {
    private final NamedFields named = new NamedFields();

    @Test
    void aLargeCommitOfRecordsOfOneFormNamesTheirFields() {
        for (int write = 0; write < 10_000; write++) {
            byte[] box = record("number", "weightKg");

            assertThat(named.of(FieldNames.NONE, box).outsideIn(record("number", "seal", "weightKg")))
                    .containsExactly("seal");
        }
    }

    @Test
    void aDeleteNamesWhatItKnows() {
        assertThat(named.of(FieldNames.parse("[\"number\"]"), null).outsideIn(record("number", "seal")))
                .containsExactly("seal");
    }

    @Test
    void namesBeyondTheLimitCountAsUnknown() {
        byte[] first = record("a".repeat(NamedFields.MAX_CHARS / 2));
        byte[] second = record("b".repeat(NamedFields.MAX_CHARS / 2));

        assertThat(named.of(FieldNames.NONE, first).outsideIn(first)).isEmpty();
        assertThat(named.of(FieldNames.NONE, second).outsideIn(second)).hasSize(1);
    }

    private static byte[] record(String... names) {
        var out = new ByteWriter();
        for (String name : names) {
            out.writeString(name).writeBytes(Values.ofLong(1));
        }
        return out.toArray();
    }
}
