package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bytes of the example in docs/wire-format.md, which clients in other languages rely on. */
class WireExampleTest {
    @Test
    void theMessagesAreEncodedAsDocumented() {
        assertEncoded(
                "01 0a 00 00 00 00 00 00 00 00 00 00 00", new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()));
        assertEncoded(
                "01 00 00 00 00 00 00 00 2a 00 e8 07 00 80 80 80 10", new ToProcess.Welcome(42, 0, 1000, List.of()));
        assertEncoded("02 01 01 04 79 61 72 64 00", new ToGateway.Open(1, List.of("yard"), false));
        assertEncoded("04 01 01 07 01 00", new ToProcess.Opened(1, List.of(7)));

        var put = new ByteWriter();
        new Change.Put(Key.of("a"), Fields.of("n", new byte[] {5})).write(put);
        assertEncoded(
                "06 07 02 08 01 01 61 04 01 6e 01 05",
                new ToProcess.FramePart(new Section(7, Section.Kind.FRESH_COPY, put.toSlice())));
        assertEncoded("07 d0 0f 00", new ToProcess.FrameEnd(2000, 0));
    }

    private static void assertEncoded(String hex, Message message) {
        assertThat(HexFormat.ofDelimiter(" ").formatHex(message.encode())).isEqualTo(hex);
    }
}
