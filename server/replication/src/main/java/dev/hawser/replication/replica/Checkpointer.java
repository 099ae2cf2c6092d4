package dev.hawser.replication.replica;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.checkpoint.CheckpointFiles;
import dev.hawser.replication.checkpoint.StoredCheckpoint;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.raft.HeapLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides when a replica writes a checkpoint, trims its log once that is durable, and serves it to others. */
final class Checkpointer {
    private static final int MAX_PIECE_BYTES = 4 << 20;
    private static final int MAX_PIECES_BEING_READ = 32;
    private static final double LEAST_FRACTION = 0.7;

    /** Restoring takes a follower a while after its last fetch, and only then does it ask for the entries that follow. */
    private static final int SERVING_TIMEOUTS = 10;

    /** A new checkpoint makes a follower that is fetching the last one start again, so the log may then grow this much more. */
    private static final int SERVING_LOG_FACTOR = 4;
    /**
     * A group with a quick log would write checkpoints without a break. So after each it rests this many times as long as the writing takes
     * at the usual pace, as far as the heap has room for the log. It also rests at its start, when it has a backlog to work off.
     */
    private static final int REST_FACTOR = 8;

    /** A checkpoint is written at least so many times as fast as the log grows, as far as the pace allows. A restart replays that growth too. */
    private static final int WRITING_FACTOR = 3;

    private final Context context;
    private final HeapLog log;
    private final LogPlayer player;
    private final StateMachine machine;
    private final CheckpointFiles files;

    /** What each server has fetched since nothing was last on its way there. */
    private final Map<Integer, Set<Message.Fetch>> servedByServer = new HashMap<>();

    private StoredCheckpoint newest;
    private long appliedBytesAtNewest;
    private long droppedBytesAtNewest;
    private long appliedBytesWhenPutOff;
    private long appliedBytesAtWriting;

    /** The part of the thresholds that applies this time. It varies, so that replicas do not all write at once. */
    private double fraction;

    private State state = State.IDLE;
    private boolean wanted;

    /** Whether a follower cannot go on without a newer checkpoint. The group may have no majority until it can. */
    private boolean awaited;

    private boolean spoiled;
    private boolean isShortOfRoom;
    private long servingUntilMicros;
    private long restsUntilMicros;
    private int piecesBeingRead;

    private enum State {
        IDLE,
        QUEUED,
        HAS_TURN,
        WRITING,
        RETIRED
    }

    Checkpointer(
            Context context,
            HeapLog log,
            LogPlayer player,
            StateMachine machine,
            CheckpointFiles files,
            StoredCheckpoint base) {
        this.context = context;
        this.log = log;
        this.player = player;
        this.machine = machine;
        this.files = files;
        this.newest = base;
        beginRest(base);
        context.log.release(base.index(), base.sizeBytes());
    }

    void retire() {
        if (state == State.QUEUED || state == State.HAS_TURN) {
            files.passTurn();
        }
        state = State.RETIRED;
    }

    void writeIfDue() {
        machine.onLogLength(logBytes());
        if (state == State.IDLE && isDue()) {
            state = State.QUEUED;
            appliedBytesWhenPutOff = Long.MAX_VALUE;
            files.awaitTurn(() -> context.step(() -> state = state == State.QUEUED ? State.HAS_TURN : state));
        } else if (state == State.HAS_TURN) {
            appliedBytesWhenPutOff = Math.min(appliedBytesWhenPutOff, player.appliedBytes());
            // A machine that stays busy must not let the log grow without a bound.
            boolean isOverdue = player.appliedBytes() - appliedBytesWhenPutOff > thresholdBytes() / 4;
            if (machine.mayCheckpoint() || isOverdue || isUrgent()) {
                write();
            }
        }
        if (state == State.WRITING) {
            files.hurryThrough(
                    isUrgent() || isShortOfRoom
                            ? Long.MAX_VALUE
                            : WRITING_FACTOR * (player.appliedBytes() - appliedBytesAtWriting));
        }
    }

    /** Tells whether the heap has no room for more log until the checkpoint that is under way is durable. It needs no more entries for that. */
    boolean holdsUpLog() {
        return (state == State.QUEUED || state == State.WRITING)
                && logBytes() - 2 * thresholdBytes() > Math.max(machine.roomForLog(), machine.roomForLongerLog());
    }

    private boolean isUrgent() {
        return awaited || log.room() <= context.settings.checkpointEntries() * 3 / 4;
    }

    /** Returns the newest checkpoint if the log is full although the machine's state is still that checkpoint's. */
    @Nullable
    StoredCheckpoint stuckAt() {
        return log.room() == 0 && player.checkpointIndex() == newest.index() ? newest : null;
    }

    /** Lets go of old segments: by a checkpoint, or by writing the entries again if that is cheaper or the only way. */
    void unpinLog() {
        if (state != State.IDLE && state != State.RETIRED) {
            return;
        }
        boolean canWrite = state == State.IDLE && player.checkpointIndex() > newest.index();
        if (canWrite && 4 * logBytes() >= newest.sizeBytes()) {
            wanted = true;
        } else {
            context.log.rewrite(newest.index(), newest.sizeBytes(), log.entriesAfter(newest.index()));
        }
    }

    /** Returns a checkpoint that includes the index, or null until there is one. */
    @Nullable
    StoredCheckpoint toOffer(long index) {
        if (spoiled || newest.index() < index) {
            awaited |= spoiled || canInclude(index);
            return null;
        }
        return newest;
    }

    /** Tells whether the newest checkpoint includes the index, or one that is written now would. */
    boolean canInclude(long index) {
        return Math.max(player.checkpointIndex(), newest.index()) >= index;
    }

    /** Tells whether no checkpoint can include the index until more than this is committed. */
    boolean isStuckBefore(long index, long commitIndex) {
        return player.index() == commitIndex && !canInclude(index);
    }

    /** Returns what part of the log an entry fills, if the log may grow as far as it does for a follower that is fetching. */
    double shareOfLog(Entry entry) {
        return Math.max(
                1.0 / context.settings.checkpointEntries(), (double) entry.sizeBytes() / servingThresholdBytes());
    }

    /** Notes that a checkpoint's file is damaged, and tells whether that is news. */
    boolean spoil(long index) {
        if (spoiled || index != newest.index()) {
            return false;
        }
        spoiled = true;
        return true;
    }

    void onFetch(int from, Message.Fetch fetch) {
        if (fetch.index() != newest.index() || piecesBeingRead >= MAX_PIECES_BEING_READ) {
            return;
        }
        servingUntilMicros = context.listenedMicros() + SERVING_TIMEOUTS * context.settings.electionTimeoutMicros();
        Set<Message.Fetch> served = servedByServer.computeIfAbsent(from, unused -> new HashSet<>());
        if (piecesBeingRead == 0 && !context.isSendingTo(from)) {
            served.clear();
        }
        if (!served.add(fetch)) {
            // On a narrow link, a second copy would only hold up the next piece.
            return;
        }
        piecesBeingRead++;
        Consumer<Message> sender = context.sender(from);
        files.readPiece(
                fetch.index(),
                fetch.offset(),
                Math.min(fetch.length(), MAX_PIECE_BYTES),
                bytes -> sender.accept(new Message.Piece(fetch.index(), fetch.offset(), bytes)),
                () -> piecesBeingRead--);
    }

    /** Takes a durable checkpoint as the newest, unless there is a newer one. */
    void adopt(StoredCheckpoint checkpoint) {
        if (checkpoint.index() > newest.index()) {
            newest = checkpoint;
            spoiled = false;
            servedByServer.clear();
            context.log.release(checkpoint.index(), checkpoint.sizeBytes());
        }
    }

    private boolean isDue() {
        long entries = player.checkpointIndex() - newest.index();
        if (entries <= 0) {
            return false;
        }
        int maxEntries = context.settings.checkpointEntries();
        if (isUrgent()) {
            return true;
        }
        if (context.listenedMicros() < restsUntilMicros && logBytes() < fraction * restingThresholdBytes()) {
            return false;
        }
        if (context.listenedMicros() < servingUntilMicros && !spoiled) {
            return logBytes() >= servingThresholdBytes();
        }
        long freeableBytes = logBytes() + machine.droppedBytes() - droppedBytesAtNewest;
        return wanted || entries >= fraction * maxEntries || freeableBytes >= fraction * thresholdBytes();
    }

    private void write() {
        if (player.checkpointIndex() <= newest.index()) {
            state = State.IDLE;
            files.passTurn();
            return;
        }
        state = State.WRITING;
        long appliedBytes = player.appliedBytes();
        appliedBytesAtWriting = appliedBytes;
        // While it is written, the heap holds more log, and the old versions of what that changes.
        isShortOfRoom = machine.roomForLongerLog() < logBytes() + newest.sizeBytes();
        long droppedBytes = machine.droppedBytes();
        files.write(
                player.checkpointHeader(),
                machine.checkpoint(),
                stored -> context.step(() -> onDurable(stored, appliedBytes, droppedBytes)));
    }

    private void onDurable(StoredCheckpoint checkpoint, long appliedBytes, long droppedBytes) {
        if (state == State.RETIRED) {
            return;
        }
        state = State.IDLE;
        wanted = false;
        awaited = false;
        beginRest(checkpoint);
        appliedBytesAtNewest = appliedBytes;
        droppedBytesAtNewest = droppedBytes;
        adopt(checkpoint);
        log.trim(checkpoint.header(), thresholdBytes() / 2, context.settings.checkpointEntries() / 5);
    }

    private void beginRest(StoredCheckpoint checkpoint) {
        fraction = context.loop.random().nextDouble(LEAST_FRACTION, 1);
        long writingMicros = Micros.ofSeconds(checkpoint.sizeBytes()) / context.settings.checkpointBytesPerSecond();
        // The replica's clock moves in ticks, and a rest of less than one is not worth taking.
        restsUntilMicros = context.listenedMicros()
                + (long) (fraction * REST_FACTOR * writingMicros)
                - context.settings.tickMicros();
    }

    private long logBytes() {
        return player.appliedBytes() - appliedBytesAtNewest;
    }

    private long thresholdBytes() {
        return Math.max(Math.min(context.settings.checkpointLogBytes(), machine.roomForLog()), newest.sizeBytes() / 2);
    }

    /**
     * Half of the room is left for the entries that come while the checkpoint is written. The log of a large group may grow into the heap's
     * free room, until it is as large as the checkpoint. Then the checkpoints cost the disk about as much as the log does.
     */
    private long restingThresholdBytes() {
        return Math.max(
                Math.min(machine.roomForLog() / 2, 2 * REST_FACTOR * context.settings.checkpointLogBytes()),
                Math.min(newest.sizeBytes(), newest.sizeBytes() / 2 + machine.roomForLongerLog() / 4));
    }

    /**
     * If the heap has little room, a follower is overtaken sooner, and the leader then slows its log for it. Some room is left for the time
     * in which the next checkpoint is written, since the heap then holds more log, and the old versions of what that changes.
     */
    private long servingThresholdBytes() {
        long usualBytes = thresholdBytes();
        long roomBytes = Math.max(0, machine.roomForLongerLog() - newest.sizeBytes() / 2);
        return usualBytes + Math.min((SERVING_LOG_FACTOR - 1) * usualBytes, roomBytes);
    }
}
