package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Bookmark;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A group's word to one partner on the attempts that the two share: it has decided all that it has proposed, or will ever propose, a time
 * up to {@code through} for, apart from those of the {@code parked} ids. That follows from an applied log, so it stays true for ever.
 *
 * @param at the group, and the place in its log
 * @param parked these may wait for a third group for hours, and must not hold the time back
 */
public record Decided(Bookmark at, long through, NavigableSet<TxId> parked) {
    public static final int MAX_PARKED = 4_096;

    public Decided {
        parked = Collections.unmodifiableNavigableSet(parked);
    }

    /** Tells whether the group will never again ask for a vote on this commit. Its proposal was no higher than the commit's time. */
    public boolean covers(TxId id, long commitTime) {
        return commitTime <= through && !parked.contains(id);
    }

    public void write(ByteWriter out) {
        at.write(out);
        out.writeVarint(through).writeList(parked.stream().toList(), TxId::write);
    }

    public static Decided read(ByteReader in) {
        return new Decided(Bookmark.read(in), in.readVarint(), new TreeSet<>(in.readList(TxId::read)));
    }
}
