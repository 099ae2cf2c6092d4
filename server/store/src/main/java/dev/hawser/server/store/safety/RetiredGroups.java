package dev.hawser.server.store.safety;

import dev.hawser.server.peers.FinalPiece;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The final states of the groups that have been merged into this one: their outcomes, fences, floors and eras. Each is kept apart, and
 * questions for a retired group are answered from it.
 *
 * <p><b>Why those are the answers that the group would have given.</b> It ended its log with no share and no prepared attempt, and applied
 * nothing afterwards. So it has decided every attempt to which it ever said yes, it can say no to all others without a record, and every
 * bookmark that it gave out lies in this state.
 *
 * <p><b>Why the time rounds can end.</b> The survivor's {@code last} is raised to that of each group before that is retired. The seals
 * alone would not do, as a commit may have been in a share that was deleted.
 *
 * <p>The survivor's floors hold for these ledgers too, since a floor never passes an attempt that any group has yet to decide. So only
 * the eras remain in the end.
 */
public final class RetiredGroups {
    final NavigableMap<Integer, GroupState> whole = new TreeMap<>();
    final NavigableMap<Integer, GroupState> arriving = new TreeMap<>();

    RetiredGroups() {}

    /** Returns a group's final state, or null unless all of it has been logged. */
    public @Nullable GroupState stateOf(int group) {
        return whole.get(group);
    }

    public void forEach(BiConsumer<Integer, GroupState> action) {
        whole.forEach(action);
    }

    void take(FinalPiece piece) {
        if (whole.containsKey(piece.group())) {
            return;
        }
        if (piece.number() == 0) {
            arriving.put(piece.group(), new GroupState(0));
        }
        GroupState state = Objects.requireNonNull(arriving.get(piece.group()));
        piece.chunks().forEach(chunk -> GroupCheckpoint.load(state, chunk.reader()));
        if (piece.last()) {
            whole.put(piece.group(), state);
            arriving.remove(piece.group());
        }
    }

    void raiseFloors(long floor, long longFloor) {
        whole.values().forEach(state -> {
            state.ledger.raiseFloors(floor, longFloor);
            state.returned.onFloorsRaised();
        });
    }

    long heldBytes() {
        return Stream.concat(whole.values().stream(), arriving.values().stream())
                .mapToLong(state -> state.ledger.heldBytes() + state.returned.heldBytes())
                .sum();
    }
}
