package dev.hawser.bench.check;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What can be judged only once all parts of a run are put together. Any thread may use it. */
public final class Evidence {
    private final Map<Integer, Set<Long>> digestsByShare = new TreeMap<>();
    private long appliedAmount;
    private @Nullable Long tallyGrowth;

    /** Notes what one process's copy of a share held once all writing had ended. */
    public synchronized void onFinalCopy(int share, long digest) {
        digestsByShare.computeIfAbsent(share, unused -> new TreeSet<>()).add(digest);
    }

    /** Notes a job that was confirmed, or that was unknown and resolved as committed. */
    public synchronized void onApplied(long amount) {
        appliedAmount += amount;
    }

    /** Notes by how much the sum of all tallies grew over the run. */
    public synchronized void onAudited(long growth) {
        tallyGrowth = growth;
    }

    public synchronized void add(Evidence other) {
        other.digestsByShare.forEach((share, digests) -> digests.forEach(digest -> onFinalCopy(share, digest)));
        appliedAmount += other.appliedAmount;
        if (other.tallyGrowth != null) {
            tallyGrowth = other.tallyGrowth;
        }
    }

    public synchronized void judge(Violations violations) {
        digestsByShare.forEach((share, digests) -> {
            if (digests.size() > 1) {
                violations.report("the copies of share " + share + " ended in " + digests.size() + " different states");
            }
        });
        if (tallyGrowth == null) {
            violations.report("the data was not audited at the end");
        } else if (tallyGrowth != appliedAmount) {
            violations.report(
                    (tallyGrowth < appliedAmount ? "a confirmed commit is missing" : "a commit is unaccounted for")
                            + ": the commits added " + appliedAmount + ", and the data grew by " + tallyGrowth);
        }
    }
}
