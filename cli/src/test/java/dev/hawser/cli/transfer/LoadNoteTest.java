package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.host.imports.LoadNote;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadNoteTest {
    private static final Key KEY =
            CollectionKey.of(LoadNote.MAP, CollectionKind.STRING_MAP).keyOf("id");

    private static final byte[] WHOLE = Stream.of(
                    Fields.of("loadState", Values.ofString("FINISHED")),
                    Fields.of("run", Values.ofLong(1)),
                    Fields.of("filler", Values.ofLong(0)),
                    Fields.of("next", Values.ofString("")))
            .reduce(Fields.NONE, Fields::merge);

    @Test
    void whatDoesNotParseIsOrdinaryData() {
        assertThat(LoadNote.in(KEY, WHOLE)).isEqualTo(LoadNote.finished(1));
        assertThat(List.of(
                        Fields.of("loadState", Values.ofString("FINISHED")),
                        Fields.merge(WHOLE, Fields.of("loadState", Values.ofString("done"))),
                        Fields.merge(WHOLE, Fields.of("run", Values.ofString("1"))),
                        Fields.merge(WHOLE, Fields.of("next", Values.ofString("no hex")))))
                .allSatisfy(object -> assertThat(LoadNote.in(KEY, object)).isNull());
    }
}
