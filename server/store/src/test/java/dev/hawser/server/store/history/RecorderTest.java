package dev.hawser.server.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecorderTest {
    /** A replica of 0.6.0 records no notes, and its blocks must fill the holes of the others. */
    @Test
    void theNotesOfDeletedSharesMoveNoCutOfABlock() {
        var noted = new ShareObjects();
        var notes = CollectionKey.of(CollectionKey.KEY_NOTES, CollectionKind.STRING_MAP);
        noted.apply(
                new Change.Put(notes.keyOf("slots/map/SII"), Fields.of("block, row, tier", Values.ofBoolean(true))), 1);

        List<Block> with = blocksOfDeleting(noted);
        List<Block> without = blocksOfDeleting(new ShareObjects());

        assertThat(with)
                .hasSizeGreaterThan(2)
                .map(Block::summary)
                .isEqualTo(without.stream().map(Block::summary).toList());
        assertThat(with.get(0).records().length())
                .isGreaterThan(without.get(0).records().length());
    }

    private static List<Block> blocksOfDeleting(ShareObjects each) {
        List<Block> blocks = new ArrayList<>();
        var recorder = new Recorder(1, new Recorder.Sink() {
            @Override
            public void add(Block block) {
                blocks.add(block);
            }

            @Override
            public void endBatch() {}
        });
        recorder.beginHistory();
        recorder.beginBatch(0, 1, 1, 0);
        for (int share = 1; share <= 10_000; share++) {
            recorder.onShareDeleted(share, each.objects(), 1 + share);
        }
        recorder.endBatch(20_000, 1);
        return blocks;
    }
}
