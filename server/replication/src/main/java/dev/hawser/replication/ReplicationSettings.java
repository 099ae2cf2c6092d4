package dev.hawser.replication;

/**
 * The sizes and times of replication.
 *
 * @param heartbeatMicros how long a leader stays silent towards a follower
 * @param electionTimeoutMicros how long a follower waits for a silent leader; a leader waits twice that for a majority
 * @param segmentBytes the size of a file of the write-ahead log
 * @param entryBytes the most that one entry carries of a command, and one message of a checkpoint
 * @param checkpointLogBytes a group checkpoints when its log has this size, or half its last checkpoint's if more
 * @param checkpointEntries a group also checkpoints after this many entries; each replica sets aside 25 bytes of heap
 *     for each
 * @param checkpointBytesPerSecond the pace at which a server writes checkpoints
 */
public record ReplicationSettings(
        long heartbeatMicros,
        long electionTimeoutMicros,
        int segmentBytes,
        int entryBytes,
        long checkpointLogBytes,
        int checkpointEntries,
        long checkpointBytesPerSecond) {

    public ReplicationSettings {
        check(heartbeatMicros >= 1_000, "the heartbeat is at least a millisecond");
        check(electionTimeoutMicros >= 3 * heartbeatMicros, "the election timeout is at least three heartbeats");
        check(segmentBytes >= 256, "a segment has at least 256 bytes");
        check(entryBytes >= 16 && entryBytes <= 4 << 20, "an entry carries between 16 bytes and 4 MB");
        check(checkpointLogBytes > 0 && checkpointBytesPerSecond > 0, "sizes and rates are positive");
        check(
                checkpointEntries >= 8 && checkpointEntries <= 10_000_000,
                "checkpoints are 8 to 10,000,000 entries apart");
    }

    /** Returns the settings for real servers. */
    public static ReplicationSettings defaults() {
        return new ReplicationSettings(100_000, 450_000, 16 << 20, 512 << 10, 32 << 20, 100_000, 128 << 20);
    }

    /** Returns the real times with tiny sizes, so that a short test fills segments and sends checkpoints. */
    public static ReplicationSettings tiny() {
        return defaults().withSizes(8 << 10, 512).withCheckpointsAfter(16 << 10, 100);
    }

    /** Returns how much of the heap a replica sets aside for the places of its log, however empty that is. */
    public long heapBytesPerReplica() {
        return 25L * checkpointEntries;
    }

    /** Returns how often a replica looks at its timers. */
    public long tickMicros() {
        return heartbeatMicros / 2;
    }

    /** Returns how long a leader's disk or loop may stand still before another replica should lead. */
    public long stuckMicros() {
        return 5 * electionTimeoutMicros;
    }

    /** Returns how long a replica that has given way for its narrow link or its slow disk is not handed the lead again. */
    public long restMicros() {
        return 600 * heartbeatMicros;
    }

    /** Returns how long a replica applies entries before it lets its loop do other work. */
    public long applySliceMicros() {
        return heartbeatMicros / 20;
    }

    /** Returns how soon followers are told of a commit. A busy leader's next append brings the news sooner, and saves a message. */
    public long commitNoticeMicros() {
        return heartbeatMicros / 50;
    }

    /** Returns how long the log is idle before its last flush is sealed. */
    public long sealDelayMicros() {
        return heartbeatMicros * 5 / 2;
    }

    /** Returns how soon after a flush it is noted outside the log that the log has reached so far. */
    public long extentDelayMicros() {
        return heartbeatMicros * 10;
    }

    public ReplicationSettings withSizes(int segmentBytes, int entryBytes) {
        return new ReplicationSettings(
                heartbeatMicros,
                electionTimeoutMicros,
                segmentBytes,
                entryBytes,
                checkpointLogBytes,
                checkpointEntries,
                checkpointBytesPerSecond);
    }

    public ReplicationSettings withCheckpointsAfter(long logBytes, int entries) {
        return new ReplicationSettings(
                heartbeatMicros,
                electionTimeoutMicros,
                segmentBytes,
                entryBytes,
                logBytes,
                entries,
                checkpointBytesPerSecond);
    }

    private static void check(boolean kept, String rule) {
        if (!kept) {
            throw new IllegalArgumentException(rule);
        }
    }
}
