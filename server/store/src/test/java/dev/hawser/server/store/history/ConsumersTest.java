package dev.hawser.server.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.peers.ConsumerChange;
import dev.hawser.server.peers.ConsumerChange.Kind;
import org.junit.jupiter.api.Test;

/** See journal/bugs/a-late-http-request-strikes-a-new-consumer.md. */
class ConsumersTest {
    @Test
    void aCheckpointKeepsWhatTellsALateRequestFromANewOne() {
        var before = new Consumers();
        before.apply(byName(Kind.CREATE, 0), 1, 10);
        before.apply(byName(Kind.REMOVE_AND_REMEMBER, 0), 2, 20);
        var out = new ByteWriter();
        before.write(out);
        var after = new Consumers();
        after.load(new ByteReader(out.toArray()));
        assertThat(after.all()).isEmpty();

        after.apply(byName(Kind.CREATE, 0), 3, 30);
        after.apply(byName(Kind.REMOVE_AND_REMEMBER, 0), 4, 40);
        after.apply(byName(Kind.KEEP_POSITION, 20), 5, 50);
        assertThat(after.all()).extracting(ConsumerEntry::position).containsExactly(HistoryPosition.START);

        after.apply(byName(Kind.KEEP_POSITION, 21), 6, 60);
        assertThat(after.all()).extracting(ConsumerEntry::position).containsExactly(HistoryPosition.after(21));
    }

    private static ConsumerChange byName(Kind kind, long time) {
        return new ConsumerChange(
                kind, new ConsumerEntry("audit", ConsumerEntry.BY_NAME, "*", 0, "", HistoryPosition.after(time)), true);
    }
}
