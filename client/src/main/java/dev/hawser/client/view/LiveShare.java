package dev.hawser.client.view;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.client.raw.ShareCopy;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Prefetch;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An open share as the loop sees it: its copy as of the last whole frame, and the edits of the frame under way. */
final class LiveShare {
    /** Whether the share's copy follows the frames. */
    enum Standing {
        /** The gateway has opened it, and the next frame brings its first copy. */
        JOINING,
        CURRENT,
        /** It is open here, but was left out when the session began, and has to be opened there again. */
        ADRIFT,
        /** It was adrift, and the next frame brings a new copy. */
        REJOINING
    }

    /** Few enough that all they touch stays in the cache until it is used. */
    private static final int CHANGES_PER_PREFETCH = 64;

    final ShareHandle handle;
    Standing standing = Standing.JOINING;

    /** Whether the application has been given the handle. */
    boolean handedOut;

    private ShareCopy copy;
    private List<Doubt> doubts = List.of();
    private @Nullable TreeEditor<byte[]> staged;
    private boolean stagedCatchUp;
    private boolean stagedDoubts;

    LiveShare(ShareHandle handle) {
        this.handle = handle;
        copy = new ShareCopy(handle.name(), Tree.empty());
    }

    ShareCopy copy() {
        return copy;
    }

    List<Doubt> doubts() {
        return doubts;
    }

    boolean hasInDoubt(TxId id) {
        return doubts.stream().anyMatch(doubt -> doubt.id().equals(id));
    }

    boolean isStaging() {
        return staged != null;
    }

    void stageEmptyCopy() {
        staged = new TreeEditor<>();
        stagedCatchUp = true;
    }

    /** Applies a section to the staged copy, and returns the time of its last entry, or 0. */
    long stage(Section section, long viewTime) {
        if (section.kind() == Section.Kind.FRESH_COPY) {
            stageEmptyCopy();
        }
        TreeEditor<byte[]> objects = staged != null ? staged : copy.tree().edit();
        staged = objects;
        List<Change> changes = new ArrayList<>();
        long time = 0;
        if (section.kind() == Section.Kind.ENTRIES) {
            time = readEntries(section.data(), viewTime, changes);
        } else {
            stagedCatchUp = true;
            readChanges(section.data(), changes);
        }
        for (int from = 0; from < changes.size(); from += CHANGES_PER_PREFETCH) {
            apply(changes.subList(from, Math.min(changes.size(), from + CHANGES_PER_PREFETCH)), objects);
        }
        return time;
    }

    /** Makes the staged copy the share's copy, and tells whether its doubts have changed. */
    boolean keepStaged() {
        Tree<byte[]> objects = Objects.requireNonNull(staged).freeze();
        copy = new ShareCopy(handle.name(), objects);
        standing = Standing.CURRENT;
        List<Doubt> before = doubts;
        if (stagedCatchUp || stagedDoubts) {
            doubts = new ArrayList<>(0);
            for (Cursor<byte[]> cursor = objects.scan(Doubt.KEYS); cursor.next(); ) {
                doubts.add(Doubt.fromObject(cursor.value()));
            }
        }
        dropStaged();
        return !doubts.equals(before);
    }

    void dropStaged() {
        staged = null;
        stagedCatchUp = false;
        stagedDoubts = false;
    }

    /** Collects the changes of some log entries, and returns the time of the last. */
    private long readEntries(Slice entries, long viewTime, List<Change> changes) {
        long time = 0;
        for (ByteReader in = entries.reader(); in.hasMore(); ) {
            LogEntry entry = LogEntry.read(in);
            time = entry.time();
            invariant(stagedCatchUp || time > viewTime, "an entry at %d comes after the view at %d", time, viewTime);
            readChanges(entry.changes(), changes);
        }
        return time;
    }

    private static void readChanges(Slice encoded, List<Change> changes) {
        for (ByteReader in = encoded.reader(); in.hasMore(); ) {
            changes.add(Change.read(in));
        }
    }

    private void apply(List<Change> changes, TreeEditor<byte[]> objects) {
        // A first copy comes in key order, along a path that is in the cache already.
        if (standing == Standing.CURRENT) {
            var prefetch = new Prefetch<byte[]>(object -> object);
            changes.forEach(change -> prefetch.add(objects, change.key()));
            prefetch.finish();
        }
        for (Change change : changes) {
            stagedDoubts |= change.key().isReserved();
            if (change instanceof Change.Delete) {
                objects.remove(change.key());
            } else {
                objects.update(change.key(), before -> Objects.requireNonNull(change.applyTo(before)));
            }
        }
    }
}
