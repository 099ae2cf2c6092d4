package dev.hawser.server.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedEntriesTest {
    private final FeedFilter filter = new FeedFilter(1, List.of(2, 4));

    @Test
    void onlyTheEntriesOfAFiltersSharesPassAndInTheirOrder() {
        assertThat(passed(1, 2, 4, 3, 5, 2)).isEqualTo(entriesOf(2, 4, 2));
        assertThat(passed(1, 1, 2, 2, 2, 1, 4, 4)).isEqualTo(entriesOf(2, 2, 2, 4, 4));
        assertThat(passed(4, 1)).isEqualTo(entriesOf(4));
        assertThat(passed(1, 3)).isEmpty();
    }

    @Test
    void aFeedThatPassesWholeIsNotCopied() {
        byte[] entries = entriesOf(4, 2);

        assertThat(new FeedEntries(entries).passing(filter).array()).isSameAs(entries);
    }

    private byte[] passed(int... shares) {
        Slice passed = new FeedEntries(entriesOf(shares)).passing(filter);
        return new ByteWriter()
                .writeRaw(passed.array(), passed.offset(), passed.length())
                .toArray();
    }

    private static byte[] entriesOf(int... shares) {
        var feed = new ByteWriter();
        for (int share : shares) {
            new LogEntry(share, new TxId(0, 1, 2), Slice.of(new byte[share])).write(feed.writeVarint(share));
        }
        return feed.toArray();
    }
}
