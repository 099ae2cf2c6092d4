package dev.hawser.bench.check;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What can be judged only once all parts of a run are put together. Any thread may use it. */
public final class Evidence {
    public final Answers answers = new Answers();

    private final Map<Integer, Set<Long>> digestsByShare = new TreeMap<>();
    private final Map<Integer, Long> appliedByShare = new TreeMap<>();
    private final Map<Integer, Long> growthByShare = new TreeMap<>();
    private final Set<Integer> unaccountableShares = new TreeSet<>();

    /** Notes what one process's copy of a share held once all writing had ended. */
    public synchronized void onFinalCopy(int share, long digest) {
        digestsByShare.computeIfAbsent(share, unused -> new TreeSet<>()).add(digest);
    }

    /** Notes what a job added to a share, if it was confirmed, or was unknown and resolved as committed. */
    public synchronized void onApplied(int share, long amount) {
        appliedByShare.merge(share, amount, Long::sum);
    }

    /** Notes the sums of each share's tallies before the run and after it. Shares that were just loaded need no sum before. */
    public synchronized void onAudited(Map<Integer, Long> before, Map<Integer, Long> after) {
        after.forEach((share, tally) -> growthByShare.put(share, tally - before.getOrDefault(share, 0L)));
    }

    /** Notes that a process which could write these shares was lost with its record, so their tallies prove nothing. */
    public synchronized void onWriterLost(Collection<Integer> shares) {
        unaccountableShares.addAll(shares);
    }

    public synchronized int unaccountableShares() {
        return unaccountableShares.size();
    }

    public synchronized void add(Evidence other) {
        other.digestsByShare.forEach((share, digests) -> digests.forEach(digest -> onFinalCopy(share, digest)));
        other.appliedByShare.forEach(this::onApplied);
        growthByShare.putAll(other.growthByShare);
        answers.add(other.answers);
        unaccountableShares.addAll(other.unaccountableShares);
    }

    public synchronized void judge(Violations violations) {
        digestsByShare.forEach((share, digests) -> {
            if (digests.size() > 1) {
                violations.report("the copies of share " + share + " ended in " + digests.size() + " different states");
            }
        });
        answers.judge(growthByShare.getOrDefault(0, 0L), violations);
        if (growthByShare.isEmpty()) {
            violations.report("the data was not audited at the end");
        }
        growthByShare.forEach((share, growth) -> {
            long applied = appliedByShare.getOrDefault(share, 0L);
            if (growth != applied && !unaccountableShares.contains(share)) {
                // A move takes a tally out of a share, so the sign of the difference does not say which it was.
                violations.report("a confirmed commit is missing, or another is unaccounted for: the commits added "
                        + applied + " to share " + share + ", and it grew by " + growth);
            }
        });
    }
}
