package dev.hawser.server.host.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<Integer> asked = new ArrayList<>();
    private final List<Integer> ended = new ArrayList<>();
    private final Receipts receipts = new Receipts(loop, asked::add, ended::add);

    @Test
    void aQuickLinkIsAskedSeldomButAlwaysAfterItsLastMessageToEachMailbox() {
        for (int millis = 0; millis < 1_000; millis += 2) {
            receipts.onSent(replica(millis % 4), Mesh.LARGE_MESSAGE_BYTES);
            loop.passMillis(2);
            while (millis < 900 && receipts.areAwaited()) {
                receipts.onReceipt();
            }
            if (millis == 898) {
                assertThat(asked).hasSizeLessThan(75);
            }
        }

        assertThat(asked.subList(ended.size(), asked.size()))
                .contains(replica(0), replica(2))
                .hasSizeGreaterThan(25);
    }

    @Test
    void aLinkThatNarrowsIsFoundOutThoughNothingMoreIsSent() {
        receipts.onSent(replica(1), Mesh.LARGE_MESSAGE_BYTES);
        receipts.onReceipt();
        receipts.onSent(replica(1), Mesh.LARGE_MESSAGE_BYTES);
        assertThat(receipts.areAwaited()).isFalse();

        loop.passMillis((int) Receipts.PUT_OFF_MICROS / 1_000);

        assertThat(receipts.areAwaited()).isTrue();
        receipts.onLost();
        assertThat(ended).isEqualTo(asked).hasSize(2);
    }

    @Test
    void nothingIsPutOffAfterALateReceiptOrForAnythingButAModerateAppend() {
        receipts.onSent(replica(1), Mesh.LARGE_MESSAGE_BYTES);
        loop.passMillis((int) Receipts.PROMPT_MICROS / 1_000);
        receipts.onReceipt();
        receipts.onSent(replica(2), Mesh.LARGE_MESSAGE_BYTES);
        receipts.onReceipt();
        receipts.onSent(replica(3), Receipts.MODERATE_BYTES);
        receipts.onSent(Tags.of(Mailbox.Kind.LANE, 0), Mesh.LARGE_MESSAGE_BYTES);

        assertThat(asked).containsExactly(replica(1), replica(2), replica(3), Tags.of(Mailbox.Kind.LANE, 0));
    }

    private static int replica(int group) {
        return Tags.of(Mailbox.Kind.RAFT, group);
    }
}
