package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The uses of one id by rivals. {@code resolve} cannot say which of them committed, but their receipts in the final state can. */
final class SharedId {
    final List<Work> uses = new ArrayList<>();

    /** Each as {@code share/key}. */
    final Set<String> receipts = new HashSet<>();

    static void judge(History history, Verdict verdict) {
        Map<String, Integer> losers = new TreeMap<>();
        for (SharedId id : history.sharedIds.values()) {
            id.check(verdict);
            id.uses.stream()
                    .filter(use -> !use.committed())
                    .forEach(use -> losers.merge(use.ending(), 1, Integer::sum));
        }
        List<SharedId> contested = history.sharedIds.values().stream()
                .filter(id -> id.uses.size() > 1)
                .toList();
        verdict.note("Ids with several uses: " + contested.size() + ", of which committed: "
                + contested.stream().filter(id -> !id.receipts.isEmpty()).count() + ". Uses that lost: " + losers);
    }

    static boolean isReceipt(Step step) {
        return step.key().startsWith(Step.RECEIPT);
    }

    /** Returns the use that the id's resolutions and watchers speak of. If none left a receipt, any will do. */
    Work holder() {
        return uses.stream()
                .filter(use -> receiptsOf(use).anyMatch(receipts::contains))
                .findFirst()
                .orElse(uses.get(0));
    }

    /** An id's final answer is its holder's, and means for every other use that it was not applied. */
    void add(Event.Resolved answer) {
        Work holder = holder();
        for (Work use : uses) {
            boolean lost = !use.id().equals(holder.id()) && answer.result() == Result.COMMITTED;
            use.resolutions.add(lost ? new Event.Resolved(answer.id(), Result.ABORTED, 0) : answer);
        }
    }

    private void check(Verdict verdict) {
        List<Work> committed = uses.stream().filter(Work::committed).toList();
        Set<String> due = committed.stream().flatMap(SharedId::receiptsOf).collect(Collectors.toSet());
        verdict.require(Promise.ONE_USE, committed.size() <= 1 && receipts.equals(due), () -> receipts + " of " + uses);
        if (uses.size() > 1) {
            verdict.count(Promise.ONE_USE);
        }
        for (Work use : uses) {
            boolean hadRival = uses.stream()
                    .anyMatch(other -> !other.id().equals(use.id()) && other.began.nanos() < use.endNanos());
            verdict.require(Promise.ONE_USE, hadRival || !use.lostItsId(), () -> "It had no rival: " + use);
            // Nobody resolves these ids until all their uses have ended.
            verdict.require(Promise.ONE_USE, !use.ending().equals("ABORTED FENCED"), () -> "Not refused: " + use);
        }
    }

    private static Stream<String> receiptsOf(Work use) {
        return use.runs.isEmpty()
                ? Stream.empty()
                : use.lastRun().steps().stream().filter(SharedId::isReceipt).map(Model::objectOf);
    }
}
