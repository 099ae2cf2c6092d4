package dev.hawser.client.feed;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.FeedChange;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes the line of a commit without holding all of it. The history has every object that a commit replaced, which no limit bounds.
 *
 * <p>The commit is read twice. The first reading finds the objects that are in several of its records. The second writes the line, and
 * holds back only those, each until its last change, so that it is listed once.
 */
final class LargeCommit {
    /** Beyond this, what is held back is written as it stands, and its later changes follow by themselves. */
    private static final int MOST_HELD_BACK_BYTES = 8 << 20;

    private static final int BYTES_PER_HELD_CHANGE = 256;

    private record ObjectKey(String share, Key key) {
        long hash() {
            return ((long) share.hashCode() << Integer.SIZE) + key.hashCode();
        }
    }

    private record HeldBack(RecordedChange change, int records) {}

    private final CommitJson json;
    private final String positionBefore;
    private final String position;
    private final Map<ObjectKey, HeldBack> heldBack = new LinkedHashMap<>();
    private final List<String> deletedShares = new ArrayList<>();

    /** Has one for each object in each record. They are sorted for the second reading. */
    private long[] hashes = new long[64];

    private int count;
    private long heldBackBytes;
    private boolean writing;
    private String separator = "";

    LargeCommit(CommitJson json, String positionBefore, String position) {
        this.json = json;
        this.positionBefore = positionBefore;
        this.position = position;
    }

    String positionBefore() {
        return positionBefore;
    }

    boolean isWriting() {
        return writing;
    }

    long heldBytes() {
        return (long) Long.BYTES * hashes.length + heldBackBytes;
    }

    /** Takes the records that have come since the last call. */
    void take(RecordedCommit commit, StringBuilder out) {
        invariant(commit.position().equals(position), "the commit at %s is read in place of another", commit.time());
        for (RecordedCommit record : commit.takeRecords()) {
            for (FeedChange each : record.changes()) {
                var change = (RecordedChange) each;
                var object = new ObjectKey(change.share(), change.stored());
                if (writing) {
                    writeOrHoldBack(object, change, out);
                } else {
                    hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * count);
                    hashes[count++] = object.hash();
                }
            }
            if (writing) {
                deletedShares.addAll(record.deletedShares());
            }
        }
    }

    void beginWriting() {
        Arrays.sort(hashes, 0, count);
        writing = true;
    }

    void finish(StringBuilder out) {
        writeHeldBack(out);
        out.append(CommitJson.endOf(deletedShares));
    }

    private void writeOrHoldBack(ObjectKey object, RecordedChange change, StringBuilder out) {
        HeldBack earlier = heldBack.remove(object);
        heldBackBytes -= earlier == null ? 0 : bytesOf(earlier.change);
        var net = earlier == null
                ? new HeldBack(change, 1)
                : new HeldBack(earlier.change.then(change), earlier.records + 1);
        if (net.records == recordsWith(object.hash())) {
            write(net.change, out);
            return;
        }
        heldBack.put(object, net);
        heldBackBytes += bytesOf(net.change);
        if (heldBackBytes > MOST_HELD_BACK_BYTES) {
            writeHeldBack(out);
        }
    }

    private int recordsWith(long hash) {
        int first = Arrays.binarySearch(hashes, 0, count, hash);
        int end = first;
        while (first > 0 && hashes[first - 1] == hash) {
            first--;
        }
        while (end >= 0 && end < count && hashes[end] == hash) {
            end++;
        }
        return end - first;
    }

    private void writeHeldBack(StringBuilder out) {
        heldBack.values().forEach(held -> write(held.change, out));
        heldBack.clear();
        heldBackBytes = 0;
    }

    private void write(RecordedChange change, StringBuilder out) {
        if (!change.saysNothing()) {
            out.append(separator).append(json.toJson(change));
            separator = ",";
        }
    }

    private static int bytesOf(RecordedChange change) {
        byte[] was = change.was();
        byte[] is = change.is();
        return BYTES_PER_HELD_CHANGE
                + change.stored().length()
                + (was == null ? 0 : was.length)
                + (is == null ? 0 : is.length);
    }
}
