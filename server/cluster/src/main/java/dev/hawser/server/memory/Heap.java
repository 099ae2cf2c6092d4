package dev.hawser.server.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/**
 * The account of one server's heap. Any thread may use it.
 *
 * <p>What must be kept is counted as <em>data</em>: the directory, objects, the gateway's copies of them, and <em>history</em>, which is the
 * outcomes and deletes that replicas must remember for a time. As data grows, ever more work is refused. What may be dropped, such as logs
 * and the tails of feeds, gets a fixed part of the heap, however many replicas share that. Work in progress gets a part of what the data leaves,
 * which all its kinds share through one {@link WorkAccount}.
 *
 * <p>Data is counted, and not read off the collector. What a collector reports includes garbage that it has not got round
 * to, so it would refuse writes that fit, and go on refusing after a delete.
 */
public final class Heap {
    public static final int WARN_PERCENT = 40;

    /** From here on, the room is kept from large writers that are confined to a part of the cluster. */
    public static final int CONFINED_PERCENT = 45;

    /** The rest is for tails, work in progress, the writes that are under way, and the collector. */
    public static final int FULL_PERCENT = 50;

    /** A restore cannot place the shares just as they were, and a backup of full servers must still fit into others of their size. */
    public static final int RESTORE_PERCENT = 53;

    /** Every write leaves history, so that goes on growing in a full heap. It may take this much, and more while the objects leave room. */
    private static final int HISTORY_PERCENT = 10;

    /** Deletes and resolves leave history too. They go on until it is this much over its limit, and resolves the longest. */
    private static final int DELETES_PERCENT = 5;

    private static final int ADMINS_DELETES_PERCENT = 7;
    private static final int RESOLVES_PERCENT = 10;

    /** Work in progress gets what the data leaves of this. The rest is for the fixed parts, the server itself and the collector. */
    private static final int WORK_PERCENT = 65;

    /** On its way from a packet through a log and a feed into frames, a commit is in one heap up to eight times. It may take only half of a budget. */
    private static final int BUDGETS_IN_ROOM = 6;

    /** Indexes that are being built may take the objects up to this. It is past full, as a restart must get back those that it had. */
    private static final int INDEXES_PERCENT = 60;

    /** A gateway's copies may take the data up to this. */
    private static final int COPIES_PERCENT = 70;

    /** The old copies for slow links give way sooner. */
    private static final int OLD_COPIES_PERCENT = 60;

    /** A copy lags behind its replica, and so may be larger by this much. */
    private static final int LAG_PERCENT = 3;

    /** This is for what does not shrink with the heap: the server itself, its buffers, and the gaps that large arrays leave between them. */
    private static final long SET_ASIDE_BYTES = 64 << 20;

    /** However full a heap is, processes must be able to open shares. */
    private static final int LEAST_OPEN_SHARES_PERCENT = 10;

    private static final int LOGS_PERCENT = 8;
    private static final int FEEDS_PERCENT = 6;

    /** How full a heap is. Each level refuses all that the one before does. */
    public enum Level {
        ROOMY,
        NEARLY_FULL,
        /** Writes that would grow the objects are refused. */
        FULL,
        /** All writes but deletes are refused, until some history has expired. */
        OVERFULL,
        /** Only admins may still delete. */
        EXHAUSTED,
        /** Nobody may delete. What room is left is for resolves. */
        ONLY_RESOLVES,
        /** Nothing is taken that leaves history, but for a few resolves of admins. Others resolve without leaving any. */
        CLOSED;

        public boolean isAtLeast(Level other) {
            return compareTo(other) >= 0;
        }
    }

    /**
     * What one replica must keep.
     *
     * @param ownBytes what its shares take beside their objects. That makes no log, and no room is set aside for copies of it
     */
    public record Use(long objectBytes, long historyBytes, long ownBytes) {
        /** The other servers know only two kinds of bytes, so the own ones are told as history of the same cost. */
        private Room.Held asHeldIn(int group) {
            return new Room.Held(group, objectBytes, historyBytes + ownBytes * 2 / 3);
        }
    }

    /**
     * What an operator is told.
     *
     * @param historyBytes the part of the data that is history
     * @param copyBytes the part of the data that is copies of other servers' shares, which the gateway bounds by itself
     */
    public record Report(long dataBytes, long historyBytes, long copyBytes, long heapBytes) {
        public Level level() {
            long excessPercent =
                    percentOf(historyBytes) - HISTORY_PERCENT - Math.max(0, FULL_PERCENT - lastingPercent());
            if (excessPercent >= ADMINS_DELETES_PERCENT) {
                return excessPercent >= RESOLVES_PERCENT ? Level.CLOSED : Level.ONLY_RESOLVES;
            } else if (excessPercent >= 0) {
                return excessPercent >= DELETES_PERCENT ? Level.EXHAUSTED : Level.OVERFULL;
            } else if (percentOf(dataBytes) >= FULL_PERCENT) {
                return Level.FULL;
            }
            return percentOf(dataBytes) >= WARN_PERCENT ? Level.NEARLY_FULL : Level.ROOMY;
        }

        public Level levelInARestore() {
            return level() == Level.FULL && percentOf(dataBytes) < RESTORE_PERCENT ? Level.NEARLY_FULL : level();
        }

        /** Says what is wrong with a server whose heap is not roomy, and what to do. */
        public String describe(int server) {
            String consequence = switch (level()) {
                case ROOMY, NEARLY_FULL ->
                    "and from %d%% writes that would grow the data will be refused".formatted(FULL_PERCENT);
                case FULL -> "so writes that would grow the data are refused";
                case OVERFULL -> "so all writes but deletes are refused";
                case EXHAUSTED -> "so all writes but the deletes of admins are refused";
                case ONLY_RESOLVES, CLOSED -> "so all writes are refused";
            };
            String history = percentOf(historyBytes) < HISTORY_PERCENT
                    ? ""
                    : " %d MB of it are recent outcomes and deletes, which expire by themselves while all groups are up."
                            .formatted(historyBytes >> 20);
            return "data takes %d%% of the heap of server %d (%d of %d MB), %s.%s Delete some, raise 'memory', or add servers"
                    .formatted(percentOf(dataBytes), server, dataBytes >> 20, heapBytes >> 20, consequence, history);
        }

        private long lastingPercent() {
            return percentOf(dataBytes - historyBytes - copyBytes);
        }

        private long percentOf(long bytes) {
            return 100 * bytes / heapBytes;
        }
    }

    private final long heapBytes;
    private final boolean hasGateway;
    private final long bytesPerReplica;
    private final Map<Integer, Use> useByReplica = new ConcurrentHashMap<>();
    private final Map<Integer, Long> logBytesByReplica = new ConcurrentHashMap<>();
    private final WorkAccount work = new WorkAccount();
    private volatile long gatewayBytes;
    private volatile long directoryBytes;
    private volatile Level clusterLevel = Level.ROOMY;
    private volatile long workBytes = MemoryBudget.MOST_BYTES;
    private volatile long arrivingBytes = Long.MAX_VALUE;

    /** Makes the account of a heap in which even an empty replica takes so many bytes. */
    public Heap(long heapBytes, boolean hasGateway, long bytesPerReplica) {
        this.heapBytes = heapBytes;
        this.hasGateway = hasGateway;
        this.bytesPerReplica = bytesPerReplica;
    }

    /** Returns how much of a real heap the account may share out. */
    public static long usableOf(long realBytes) {
        return realBytes - Math.min(SET_ASIDE_BYTES, realBytes / 4);
    }

    /** Returns an account that never runs short. */
    public static Heap boundless() {
        return new Heap(Long.MAX_VALUE, false, 0);
    }

    public void noteReplica(int group, Use use) {
        useByReplica.put(group, use);
    }

    public void forgetReplica(int group) {
        useByReplica.remove(group);
        logBytesByReplica.remove(group);
    }

    /** Takes the length of a replica's log. What exceeds its usual room is taken from work in progress. */
    public void noteLog(int group, long bytes) {
        logBytesByReplica.put(group, bytes);
    }

    public void noteDirectory(long bytes) {
        directoryBytes = bytes;
    }

    public void noteGateway(long bytes) {
        gatewayBytes = bytes;
    }

    /**
     * Adds up the data. Reads must go on however full the server is, and a read makes the gateway copy a share. So room
     * for a copy of all the replicas' objects counts as taken.
     */
    public Report report() {
        long objectBytes = sum(Use::objectBytes);
        long ownCopyBytes = hasGateway ? objectBytes : 0;
        long otherCopyBytes = hasGateway ? Math.max(0, gatewayBytes - objectBytes) : 0;
        return new Report(
                keptBytes() + ownCopyBytes + otherCopyBytes,
                withLog(sum(Use::historyBytes)),
                otherCopyBytes,
                heapBytes);
    }

    public Room room() {
        List<Room.Held> replicas = new ArrayList<>();
        new TreeMap<>(useByReplica).forEach((group, use) -> replicas.add(use.asHeldIn(group)));
        return new Room(report().dataBytes, directoryBytes, heapBytes, hasGateway, bytesPerReplica, replicas);
    }

    /** Returns how much the gateway's copies of shares may take. However full the heap is, the replicas' own objects fit. */
    public long roomForCopies() {
        return Math.max(part(COPIES_PERCENT) - keptBytes(), sum(Use::objectBytes) + part(LAG_PERCENT));
    }

    /** Returns how much the gateway's copies may take together with the old ones. It may be negative. */
    public long roomWithOldCopies() {
        return part(OLD_COPIES_PERCENT) - keptBytes();
    }

    /** Returns the limit of each budget for work in progress. A commit passes through many servers, so the tightest sets it for all. */
    public long roomForWork() {
        return workBytes;
    }

    public WorkAccount work() {
        return work;
    }

    /** Makes the budget for one kind of work in progress. */
    public MemoryBudget newWorkBudget() {
        return new MemoryBudget(this::roomForWork, work.newPart(WorkAccount.LEAST_BYTES));
    }

    /** Makes the budget with which the gateway keeps track of which sessions hold which shares. */
    public MemoryBudget newOpenSharesBudget() {
        return new MemoryBudget(this::roomForOpenShares, work.newPartForLasting(part(LEAST_OPEN_SHARES_PERCENT)));
    }

    /** Takes what the running servers have last said of their heaps, this one included. */
    public void shareWorkWith(List<Room> rooms) {
        long freeBytes = rooms.stream().mapToLong(Heap::freeForWork).min().orElse(Long.MAX_VALUE);
        workBytes = Math.max(WorkAccount.LEAST_BYTES, Math.min(MemoryBudget.MOST_BYTES, freeBytes / BUDGETS_IN_ROOM));
        long ownFreeBytes = freeForWork(room());
        arrivingBytes = 2 * Math.max(WorkAccount.LEAST_BYTES, ownFreeBytes / BUDGETS_IN_ROOM);
        work.limitTo(Math.max(0, ownFreeBytes - longerLogBytes()));
    }

    /** Returns what the logs take beyond their fixed part, and beyond what is counted for them with the data. */
    private long longerLogBytes() {
        long bytes = 0;
        for (Map.Entry<Integer, Use> replica : useByReplica.entrySet()) {
            long dataBytes = replica.getValue().objectBytes + replica.getValue().historyBytes;
            long usualBytes = roomForEachLog() + withLog(dataBytes) - dataBytes;
            bytes += Math.max(0, logBytesByReplica.getOrDefault(replica.getKey(), 0L) - usualBytes);
        }
        return bytes;
    }

    /** Returns how much the clients' messages may take while they arrive. It is more than a commit may, so that most get a clear refusal. */
    public long roomForArrivals() {
        return arrivingBytes;
    }

    private long roomForOpenShares() {
        return Math.max(part(LEAST_OPEN_SHARES_PERCENT), part(WORK_PERCENT) - report().dataBytes);
    }

    private static long freeForWork(Room room) {
        return room.heapBytes() / 100 * WORK_PERCENT - room.dataBytes();
    }

    /** Returns how long each replica's log may grow, unless its data is so large that a longer one has been counted. */
    public long roomForEachLog() {
        return part(LOGS_PERCENT) / Math.max(1, useByReplica.size());
    }

    /** Returns how much longer a log may grow for a follower. All of a server's groups may have one, so they share the room by their sizes. */
    public long roomForLongerLog(int group) {
        long freeBytes =
                Math.max(0, part(WORK_PERCENT) - roomForUnwrittenCommits() - report().dataBytes - work.takenBytes());
        Use own = useByReplica.getOrDefault(group, new Use(0, 0, 0));
        double ownBytes = roomForEachLog() + own.objectBytes + own.historyBytes;
        double allBytes = part(LOGS_PERCENT) + sum(Use::objectBytes) + sum(Use::historyBytes);
        return (long) (freeBytes * ownBytes / Math.max(1, allBytes));
    }

    /** Returns how much the shares may take that a leader has frozen for hubs, if they are several. Most of the free room is left to others. */
    public long roomForFrozenShares(int group) {
        return roomForLongerLog(group) / BUDGETS_IN_ROOM;
    }

    /** Returns how much may wait to be written to the files of the change feed. */
    public long roomForUnwrittenCommits() {
        return Math.min(512 << 20, heapBytes / 16);
    }

    /** Returns how much of its feed each replica may keep. */
    public long roomForEachFeed() {
        return part(FEEDS_PERCENT) / Math.max(1, useByReplica.size());
    }

    /** Returns the level of the fullest running server. Any gateway may hold any share, so that holds for all groups. */
    public Level clusterLevel() {
        return clusterLevel;
    }

    public boolean hasRoomForIndexes() {
        return report().lastingPercent() < INDEXES_PERCENT;
    }

    public boolean isClusterFull() {
        return clusterLevel.isAtLeast(Level.FULL);
    }

    public void setClusterLevel(Level level) {
        clusterLevel = level;
    }

    /** Returns the data apart from the gateway's copies. */
    private long keptBytes() {
        return directoryBytes
                + sum(Use::ownBytes)
                + withLog(sum(Use::objectBytes) + sum(Use::historyBytes))
                + bytesPerReplica * useByReplica.size();
    }

    /** A log grows to half the size of its replica's state between checkpoints. */
    static long withLog(long bytes) {
        return bytes + bytes / 2;
    }

    private long sum(ToLongFunction<Use> bytes) {
        return useByReplica.values().stream().mapToLong(bytes).sum();
    }

    private long part(int percent) {
        return heapBytes / 100 * percent;
    }
}
