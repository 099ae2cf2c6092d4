package dev.hawser.client.watch;

import dev.hawser.Commit;
import dev.hawser.TransactionId;
import dev.hawser.client.raw.Difference;
import dev.hawser.client.raw.RawChanges;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The entries that one commit made in the open shares. */
final class LoggedCommit implements Commit, RawChanges {
    static final Comparator<LoggedCommit> ORDER = (a, b) -> LogEntry.ORDER.compare(a.earliest, b.earliest);

    private final List<Piece> pieces = new ArrayList<>(2);
    private final Replay replay;
    private final RawSnapshot after;
    private LogEntry earliest;

    LoggedCommit(LogEntry any, Replay replay, RawSnapshot after) {
        this.after = after;
        this.replay = replay;
        earliest = any;
    }

    static void visitKeys(LogEntry entry, KeyRange range, Consumer<Key> visitor) {
        entry.forEachChange(change -> {
            if (range.contains(change.key()) && !change.key().isReserved()) {
                visitor.accept(change.key());
            }
        });
    }

    void add(String share, LogEntry entry) {
        pieces.add(new Piece(share, entry));
        placeNoLaterThan(entry);
    }

    void placeNoLaterThan(LogEntry entry) {
        earliest = entry.time() < earliest.time() ? entry : earliest;
    }

    @Override
    public TransactionId id() {
        TxId id = earliest.id();
        return new TransactionId(id.owner(), id.origin(), id.birth());
    }

    @Override
    public long time() {
        return Doubt.commitTimeOf(earliest);
    }

    @Override
    public long visibleFrom() {
        return earliest.time();
    }

    @Override
    public Set<String> shares() {
        Set<String> shares = new LinkedHashSet<>();
        pieces.forEach(piece -> shares.add(piece.share));
        return shares;
    }

    @Override
    public void forEachKey(String share, KeyRange range, Consumer<Key> visitor) {
        for (Piece piece : pieces) {
            if (piece.share.equals(share)) {
                visitKeys(piece.entry, range, visitor);
            }
        }
    }

    @Override
    public RawSnapshot after() {
        return after;
    }

    @Override
    public Difference differenceAt(String share, Key key) {
        return replay.differenceAt(earliest.id(), share, key);
    }

    @Override
    public String toString() {
        return "Commit " + id() + " at " + time() + " in " + shares();
    }

    private record Piece(String share, LogEntry entry) {}
}
