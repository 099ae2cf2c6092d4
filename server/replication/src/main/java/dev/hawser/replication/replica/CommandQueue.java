package dev.hawser.replication.replica;

import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.raft.Raft;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A leader's commands on their way into the log. They are cut into entries, and only a window of entries is short of
 * being committed and synced, so that a large command never holds up the shared disk or a connection for long.
 */
final class CommandQueue {
    private static final int WINDOW_ENTRY_SIZES = 16;

    private final Context context;
    private final Raft raft;
    private final Checkpointer checkpointer;
    private final int entryBytes;
    private final int spareRoom;
    private final int windowEntries;

    /** The proposer bounds this queue. */
    private final ArrayDeque<byte[]> commands = new ArrayDeque<>();

    private final ArrayDeque<Entry> window = new ArrayDeque<>();
    private long windowBytes;
    private int cutOffset;
    private boolean resting;
    private long restsUntilMicros = Long.MIN_VALUE;

    CommandQueue(Context context, Raft raft, Checkpointer checkpointer) {
        ReplicationSettings settings = context.settings;
        this.context = context;
        this.raft = raft;
        this.checkpointer = checkpointer;
        this.entryBytes = settings.entryBytes();
        // A full log is emptied by a checkpoint, which needs commits, which may need entries that open new terms.
        this.spareRoom = settings.checkpointEntries() / 4;
        this.windowEntries = settings.checkpointEntries() / 4;
    }

    void add(byte[] command) {
        commands.add(command);
    }

    /**
     * Appends as much as the window allows.
     *
     * @param settledIndex the index up to which entries are committed and synced
     * @param leastFillMicros the least time in which the log may fill, or 0
     */
    void append(long settledIndex, long leastFillMicros) {
        while (!window.isEmpty() && window.getFirst().index() <= settledIndex) {
            windowBytes -= window.removeFirst().sizeBytes();
        }
        while (!commands.isEmpty() && !resting && !isWindowFull() && logHasRoom()) {
            Entry entry = raft.replicate(nextPart());
            window.add(entry);
            windowBytes += entry.sizeBytes();
            if (leastFillMicros > 0) {
                rest((long) (leastFillMicros * checkpointer.shareOfLog(entry)));
            }
        }
    }

    /** Tells whether nothing more can be appended, though the followers have committed all that was. */
    boolean awaitsOwnDiskAlone() {
        return isWindowFull() && window.getLast().index() <= raft.commitIndex();
    }

    private boolean isWindowFull() {
        return windowBytes >= (long) WINDOW_ENTRY_SIZES * entryBytes || window.size() >= windowEntries;
    }

    long restsUntilMicros() {
        return restsUntilMicros;
    }

    private void rest(long wantedMicros) {
        long micros = Math.min(wantedMicros, context.settings.heartbeatMicros());
        resting = true;
        restsUntilMicros = context.loop.nowMicros() + micros;
        context.loop.schedule(micros, () -> context.step(() -> resting = false));
    }

    /** A checkpoint has to wait for the end of a command, so a command that has begun may use the spare room. */
    private boolean logHasRoom() {
        return raft.log().room() > (cutOffset > 0 ? 0 : spareRoom);
    }

    private Operation.Part nextPart() {
        byte[] command = commands.getFirst();
        int start = cutOffset;
        // Under tiny settings a large command gets larger parts, as all of them have to fit into the spare room.
        int partBytes = Math.max(entryBytes, command.length / (spareRoom / 2) + 1);
        int end = Math.min(command.length, start + partBytes);
        boolean last = end == command.length;
        cutOffset = last ? 0 : end;
        if (last) {
            commands.removeFirst();
        }
        return new Operation.Part(start == 0 && last ? command : Arrays.copyOfRange(command, start, end), last);
    }
}
