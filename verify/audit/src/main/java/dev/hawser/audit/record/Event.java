package dev.hawser.audit.record;

import java.util.List;
import java.util.Set;

/** A line of the record. All {@code nanos} are readings of one machine's monotonic clock. */
public sealed interface Event {
    /** Where several calls use one id, each is recorded under the id, this mark, and a name of its own. */
    String USE_MARK = "#";

    /** Starts the name of a client process that uses the TypeScript library. */
    String TYPESCRIPT_PROCESS = "ts";

    /** Returns the id that the cluster knows a recorded call by. */
    static String transactionId(String recordedId) {
        int mark = recordedId.indexOf(USE_MARK);
        return mark < 0 ? recordedId : recordedId.substring(0, mark);
    }

    /** A transaction is about to start. {@code client} names its connection, as {@code process/role}. */
    record Began(String id, String client, String job, long nanos, long deadlineNanos, boolean disconnected)
            implements Event {}

    /** A run of a body has ended. It is recorded before the library can send it. */
    record Ran(String id, String stamp, long nanos, long snapshotTime, List<Step> steps) implements Event {}

    /** A caller has its outcome. {@code viewTime} is of a snapshot taken straight afterwards. */
    record Ended(String id, long nanos, Result result, String reason, long time, boolean inView, long viewTime)
            implements Event {}

    record Resolved(String id, Result result, long time) implements Event {}

    /**
     * A snapshot was read between two moments.
     *
     * @param freshNanos it claims to hold all that was confirmed before this
     * @param doubted the shares in which some object was in doubt
     * @param unavailable the open shares that it had left behind, which are not among {@code shares}
     */
    record Viewed(
            String client,
            Occasion occasion,
            long fromNanos,
            long toNanos,
            long freshNanos,
            long time,
            Set<Integer> shares,
            Set<Integer> doubted,
            Set<Integer> unavailable,
            List<Step> steps)
            implements Event {}

    /** A watcher was called. {@code changed} has slots as {@code share/key}, and {@code deleted} has shares. */
    record Delivered(Viewed view, boolean catchUp, List<Told> commits, Set<String> changed, Set<Integer> deleted)
            implements Event {}

    /** The deletion of a share was first asked for at one moment, and confirmed at another. */
    record Deleted(int share, long fromNanos, long toNanos) implements Event {}

    /**
     * A share was found in another group than before. The move was surely under way between the two moments.
     *
     * @param ordered whether the audit asked for it. If not, the cluster moved it by itself.
     */
    record Moved(String share, int from, int to, boolean ordered, long fromNanos, long toNanos) implements Event {}

    /** A process got no time on a processor, whether it was frozen or the machine was busy. */
    record Paused(String process, long fromNanos, long toNanos) implements Event {}

    /** A condition held throughout a span. {@code target} is a client process, or describes servers. */
    record Span(Condition condition, String target, long fromNanos, long toNanos) implements Event {}

    /** A single request with one right answer, about limits, rights or operations. */
    record Probed(Topic topic, String request, String expected, String got) implements Event {}

    record Told(String id, long time, long visibleFrom, boolean late) {}

    enum Result {
        COMMITTED,
        ABORTED,
        REFUSED,
        UNKNOWN,
        EXPIRED,
        THREW
    }

    enum Occasion {
        LATEST,
        /** A snapshot that was taken long ago. */
        HELD,
        /** What {@code lastWholeSnapshot} gave while a share was unavailable. */
        LAST_WHOLE,
        OPENED,
        WATCHED,
        /** Read from a new cluster, into which a backup was restored. */
        RESTORED,
        /** Opened after all clients had ended. */
        FINAL
    }

    enum Condition {
        /** A fault about which nothing but safety is promised. */
        FAULT,
        /** Every fault of the servers has a span of its own, so at other times they are well or on their way back. */
        FAULTS_KNOWN,
        ONE_SERVER_LOST,
        ONE_ZONE_LOST,
        /** Some servers cannot reach each other, and another reaches them all. */
        PATH_BROKEN,
        NO_MAJORITY,
        /** The only majority is of replicas that lag, and one that has lost its data. */
        FORGETFUL_MAJORITY,
        /** Some groups have no majority, and others may have one. */
        GROUPS_LOST,
        CLIENT_CUT_OFF,
        /** Its requests arrive, and the answers do not. */
        CLIENT_DEAF,
        CLIENT_SLOW,
        PLANNED_CHANGE,
        /** All faults are over, and the target must commit again. */
        RECOVERY,
        /** The target writes the hot object, among many others. */
        STORM
    }

    enum Topic {
        LIMITS,
        RIGHTS,
        OPERATIONS,
        TWINS,
        ZONES,
        STOPS,
        LARGE_SHARE,
        UNAVAILABLE,
        RETURNS,
        MOVES,
        OLD_HANDLES,
        AFTER,
        OVERLOAD,
        QUOTAS,
        FULL_HEAP,
        BACKUP_COMMANDS,
        SURVIVAL
    }
}
