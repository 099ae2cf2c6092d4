package dev.hawser.client.transaction;

import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.View;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls that wait for the view: to hold their commit, to be published, or to change something that they read. */
final class ViewWaits {
    /** The time is copied, as sifting the queue would otherwise load a dozen calls that have left the cache. */
    private record Committed(long time, Call call) implements Comparable<Committed> {
        @Override
        public int compareTo(Committed other) {
            return Long.compare(time, other.time);
        }
    }

    private final PriorityQueue<Committed> byCommitTime = new PriorityQueue<>();
    private final Set<Call> awaitingChange = new LinkedHashSet<>();
    private final Set<Call> awaitingToken = new LinkedHashSet<>();
    private final Set<Call> heldBack = new LinkedHashSet<>();

    /** An attempt commits later than its snapshot, so a snapshot that has reached the token is all that the order takes. */
    static boolean hasReachedToken(View view, Call call) {
        return view.time() >= call.options.afterTime();
    }

    static boolean holds(View view, Call call) {
        return view.time() >= call.commitTime && !view.isInDoubt(call.id);
    }

    static boolean hasChanged(View view, Call call) {
        Draft draft = Objects.requireNonNull(call.draft);
        return draft.closedShare() != null || draft.overwrittenIn(view) != null;
    }

    static boolean isInDoubt(View view, @Nullable Spot spot) {
        if (spot == null) {
            return false;
        }
        ShareCopy copy = view.find(spot.share.name());
        return copy != null && copy.firstInDoubt(spot.key) != null;
    }

    void onStage(Call call, Stage next) {
        if (call.stage == Stage.AWAITING_CHANGE) {
            awaitingChange.remove(call);
        } else if (call.stage == Stage.HELD_BACK) {
            heldBack.remove(call);
        } else if (call.stage == Stage.AWAITING_TOKEN) {
            awaitingToken.remove(call);
        }
        if (next == Stage.AWAITING_CHANGE) {
            awaitingChange.add(call);
        } else if (next == Stage.HELD_BACK) {
            heldBack.add(call);
        } else if (next == Stage.AWAITING_TOKEN) {
            awaitingToken.add(call);
        }
    }

    List<Call> tokensReachedIn(View view) {
        return awaitingToken.isEmpty()
                ? List.of()
                : awaitingToken.stream()
                        .filter(call -> hasReachedToken(view, call))
                        .toList();
    }

    List<Call> heldBack() {
        return heldBack.isEmpty() ? List.of() : List.copyOf(heldBack);
    }

    void awaitCommit(Call call) {
        byCommitTime.add(new Committed(call.commitTime, call));
    }

    /** Each step has a loop of its own, in which the processor fetches several calls from memory at once. */
    List<Call> takeCommitsIn(View view) {
        List<Call> due = new ArrayList<>(0);
        while (!byCommitTime.isEmpty() && byCommitTime.element().time <= view.time()) {
            due.add(byCommitTime.remove().call);
        }
        List<Call> inView = new ArrayList<>(due.size());
        for (Call call : due) {
            if (call.stage == Stage.COMMITTED && holds(view, call)) {
                inView.add(call);
            } else if (call.stage == Stage.COMMITTED) {
                awaitCommit(call);
            }
        }
        return inView;
    }

    List<Call> changedIn(View view) {
        return awaitingChange.isEmpty()
                ? List.of()
                : awaitingChange.stream().filter(call -> hasChanged(view, call)).toList();
    }

    /** Drops the calls that ended at their deadline, which a stuck view would otherwise keep for ever. */
    void forgetEnded() {
        byCommitTime.removeIf(committed -> committed.call.stage == Stage.DONE);
    }
}
