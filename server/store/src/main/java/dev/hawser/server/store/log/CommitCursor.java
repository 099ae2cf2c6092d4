package dev.hawser.server.store.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;

/** Stands on one encoded {@link Command.Committed} at a time, and copies nothing. */
public final class CommitCursor {
    private int start;
    private long owner;
    private long origin;
    private long birth;
    private int number;
    private int digest;
    private long time;
    private int acknowledgementStart;
    private int groupCount;
    private int authorStart;
    private int authorEnd;
    private int entriesStart;
    private int end;

    public static boolean isNextIn(ByteReader in) {
        return in.hasMore() && in.array()[in.position()] == Command.Committed.TAG;
    }

    /** Passes over the reader's next command if that is a commit, and tells whether it is. */
    public boolean tryRead(ByteReader in) {
        if (!isNextIn(in)) {
            return false;
        }
        start = in.position();
        in.skip(1);
        owner = in.readVarint();
        origin = in.readLong();
        birth = in.readVarint();
        number = in.readInt();
        digest = in.readFixed32();
        time = in.readVarint();
        acknowledgementStart = in.position();
        Acknowledgement.skip(in);
        groupCount = in.readInt();
        for (int group = 0; group < groupCount; group++) {
            in.readInt();
        }
        authorStart = in.position();
        in.skipBytes();
        in.skipBytes();
        authorEnd = in.position();
        entriesStart = in.skipBytes();
        end = in.position();
        return true;
    }

    public int start() {
        return start;
    }

    public long owner() {
        return owner;
    }

    public long origin() {
        return origin;
    }

    public long birth() {
        return birth;
    }

    public int number() {
        return number;
    }

    public int digest() {
        return digest;
    }

    public long time() {
        return time;
    }

    public int acknowledgementStart() {
        return acknowledgementStart;
    }

    public int groupCount() {
        return groupCount;
    }

    /** Returns the identity and the label, given the array that it has read. */
    public Slice authorIn(byte[] array) {
        return new Slice(array, authorStart, authorEnd - authorStart);
    }

    public int entriesStart() {
        return entriesStart;
    }

    public int end() {
        return end;
    }
}
