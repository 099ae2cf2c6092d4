package dev.hawser.server.store.log;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Workspace;
import dev.hawser.server.shares.ShareView;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Makes one commit's changes to one share, and notes them down as an entry of the share's log. */
public final class EntryWriter implements Workspace {
    private final ShareView share;
    private final long time;
    private final BiConsumer<Change, ShareView> observer;
    private final ByteWriter changes;

    /** Takes an empty writer to collect the changes in. */
    public EntryWriter(ShareView share, long time, ByteWriter changes, BiConsumer<Change, ShareView> observer) {
        this.observer = observer;
        this.changes = changes;
        this.share = share;
        this.time = time;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        return share.objectAt(key);
    }

    @Override
    public @Nullable Key firstIn(KeyRange range) {
        return share.objects().firstIn(range);
    }

    @Override
    public @Nullable Key lastIn(KeyRange range) {
        return share.objects().lastIn(range);
    }

    @Override
    public void apply(Change change) {
        observer.accept(change, share);
        // An entry past the limit makes a step that will be dropped.
        if (share.apply(change, time) && changes.size() <= FeedStep.MAX_BYTES) {
            change.write(changes);
        }
    }

    /** Adds the entry to a feed, unless nothing was changed. */
    public void publish(int shareId, TxId id, ByteWriter feed) {
        if (changes.size() > 0) {
            new LogEntry(time, id, changes.toSlice()).write(feed.writeVarint(shareId));
        }
    }
}
