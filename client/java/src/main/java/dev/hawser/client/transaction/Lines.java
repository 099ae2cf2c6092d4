package dev.hawser.client.transaction;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's transactions from fighting each other at the leader.
 *
 * <p>A call holds a line for each key that it is writing, or asking a turn for. Calls that would only lose to it wait
 * there, and run again one by one. A call joins all its lines at one moment and holds none from before, so all lines
 * agree on the order, and there is no deadlock.
 */
final class Lines {
    private final LineTable bySpot = new LineTable();
    private final Consumer<Call> onAtFront;

    /** The consumer is given each waiting call once it holds all its lines. */
    Lines(Consumer<Call> onAtFront) {
        this.onAtFront = onAtFront;
    }

    /** Returns a key that the call has read and that another call is about to change, or null. */
    @Nullable
    Spot obstacleOf(Call call) {
        for (Spot spot : call.submission().readAndWritten) {
            if (isHeldByAnother(spot, call)) {
                return spot;
            }
        }
        for (Spot spot : call.submission().onlyRead) {
            if (isBeingWritten(spot)) {
                return spot;
            }
        }
        return null;
    }

    boolean isHeldByAnother(Spot spot, Call call) {
        Line line = bySpot.get(spot);
        return line != null && !line.holder.equals(call);
    }

    /** Makes the call wait for a key that another holds, and perhaps for all its other keys too. */
    void join(Call call, Spot obstacle, boolean forAllKeys) {
        leave(call);
        enter(call, obstacle);
        if (!forAllKeys) {
            return;
        }
        call.submission().readAndWritten.forEach(spot -> enter(call, spot));
        for (Spot spot : call.submission().onlyRead) {
            if (isBeingWritten(spot)) {
                enter(call, spot);
            }
        }
    }

    /** Makes the call hold what its attempt writes. A blind write need not go alone, so it lets those behind it go too. */
    void holdWritten(Call call) {
        Submission submission = call.submission();
        if (!call.lines.isEmpty()) {
            leaveAllBut(call, new HashSet<>(submission.readAndWritten));
        }
        for (Spot spot : submission.readAndWritten) {
            takeIfFree(call, spot);
        }
        for (Spot spot : submission.onlyWritten) {
            takeIfFree(call, spot);
        }
    }

    /** Makes the call hold just the key that it queues for at the leader, if any. */
    void holdOnly(Call call, @Nullable Spot spot) {
        leaveAllBut(call, spot == null ? Set.of() : Set.of(spot));
        if (spot != null) {
            takeIfFree(call, spot);
        }
    }

    void leave(Call call) {
        for (Line line : call.lines) {
            leave(call, line);
        }
        call.lines.clear();
        call.linesAwaited = 0;
    }

    private boolean isBeingWritten(Spot spot) {
        Line line = bySpot.get(spot);
        return line != null && line.holder.isInFlight();
    }

    private Line takeIfFree(Call call, Spot spot) {
        Line line = bySpot.get(spot);
        if (line == null) {
            line = new Line(spot, call);
            bySpot.add(line);
            call.lines.add(line);
        }
        return line;
    }

    private void enter(Call call, Spot spot) {
        Line line = takeIfFree(call, spot);
        if (line.holder.equals(call)) {
            return;
        }
        if (line.waiting == null) {
            line.waiting = new ArrayDeque<>();
        }
        if (!call.equals(line.waiting.peekLast())) {
            line.waiting.add(call);
            call.lines.add(line);
            call.linesAwaited++;
        }
    }

    private void leaveAllBut(Call call, Set<Spot> kept) {
        List<Line> before = List.copyOf(call.lines);
        call.lines.clear();
        for (Line line : before) {
            if (kept.contains(line.spot)) {
                call.lines.add(line);
            } else {
                leave(call, line);
            }
        }
    }

    private void leave(Call call, Line line) {
        if (!line.holder.equals(call)) {
            Objects.requireNonNull(line.waiting).remove(call);
            return;
        }
        Call next = line.waiting == null ? null : line.waiting.poll();
        if (next == null) {
            bySpot.remove(line);
            return;
        }
        line.holder = next;
        if (--next.linesAwaited == 0) {
            onAtFront.accept(next);
        }
    }
}
