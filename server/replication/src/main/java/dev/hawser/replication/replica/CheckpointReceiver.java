package dev.hawser.replication.replica;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.checkpoint.CheckpointFiles;
import dev.hawser.replication.checkpoint.Download;
import dev.hawser.replication.checkpoint.StoredCheckpoint;
import dev.hawser.replication.message.Message;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the checkpoint that a leader offers. It asks for more only as pieces reach the disk, and no faster than a quarter
 * of the pace at which checkpoints are written, as they share the leader's network with its commits.
 *
 * <p>If the leader replaces the checkpoint before it has arrived, it would do so again and again. The next transfer is
 * therefore <i>hurried</i>: it has no pace, and more pieces on their way.
 */
final class CheckpointReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointReceiver.class);
    private static final int WINDOW_PIECES = 2;
    static final int HURRIED_WINDOW_PIECES = 8;
    private static final int PACE_DIVISOR = 4;

    /** A large checkpoint comes faster, or the leader would have to replace it before it had arrived. */
    private static final int MAX_PACED_SECONDS = 10;

    private static final int MAX_RETRIES = 20;
    private static final long ASK_AGAIN_MICROS = 5_000;

    private final Context context;
    private final CheckpointFiles files;
    private final StateMachine machine;
    private final BiConsumer<StoredCheckpoint, StateMachine.Restore> onDurable;
    private @Nullable Transfer transfer;
    private boolean restoring;

    private static final class Transfer {
        final int source;
        final long index;
        final long sizeBytes;
        final boolean hurried;
        final Download download;
        final BooleanSupplier mayReplaceLog;
        final Set<Long> awaitedOffsets = new TreeSet<>();
        long nextOffset;
        int piecesBeingWritten;
        long progressAtMicros;
        long nextFetchMicros;
        boolean resting;
        int retries;

        Transfer(int source, Message.Offer offer, boolean hurried, Download download, BooleanSupplier mayReplaceLog) {
            this.mayReplaceLog = mayReplaceLog;
            this.hurried = hurried;
            this.source = source;
            this.index = offer.last().index();
            this.sizeBytes = offer.sizeBytes();
            this.download = download;
        }

        boolean isOf(int leader, Message.Offer offer) {
            return source == leader && index == offer.last().index() && sizeBytes == offer.sizeBytes();
        }
    }

    CheckpointReceiver(
            Context context,
            CheckpointFiles files,
            StateMachine machine,
            BiConsumer<StoredCheckpoint, StateMachine.Restore> onDurable) {
        this.context = context;
        this.files = files;
        this.machine = machine;
        this.onDurable = onDurable;
    }

    /** Fetches the checkpoint at once, but restores it only when it may replace the log. */
    void onOffer(int leader, Message.Offer offer, BooleanSupplier mayReplaceLog) {
        if (transfer != null && transfer.isOf(leader, offer)) {
            // The pieces may be waiting behind those of many other groups.
            transfer.retries = 0;
        }
        if (restoring
                || (transfer != null
                        && transfer.source == leader
                        && transfer.index >= offer.last().index())) {
            return;
        }
        LOG.info(
                "Server {} fetches a checkpoint of group {} ({} bytes) from server {}",
                context.self,
                context.group,
                offer.sizeBytes(),
                leader);
        boolean overtaken = transfer != null && transfer.source == leader;
        transfer = new Transfer(
                leader, offer, overtaken, files.download(offer.last().index()), mayReplaceLog);
        transfer.nextFetchMicros = context.loop.nowMicros();
        advance(transfer);
    }

    void onPiece(int from, Message.Piece piece) {
        Transfer current = transfer;
        if (current == null
                || current.source != from
                || current.index != piece.index()
                || !current.awaitedOffsets.remove(piece.offset())) {
            return;
        }
        current.piecesBeingWritten++;
        current.download.write(
                piece.offset(),
                piece.bytes(),
                () -> context.step(() -> {
                    current.piecesBeingWritten--;
                    if (current.equals(transfer)) {
                        advance(current);
                    }
                }));
    }

    void tick() {
        Transfer current = transfer;
        if (current == null
                || current.piecesBeingWritten > 0
                || context.listenedMicros() - current.progressAtMicros < context.settings.electionTimeoutMicros()) {
            return;
        }
        current.progressAtMicros = context.listenedMicros();
        if (++current.retries > MAX_RETRIES) {
            current.download.cancel();
            transfer = null;
        } else {
            current.awaitedOffsets.forEach(offset -> fetch(current, offset));
        }
    }

    private void advance(Transfer current) {
        current.progressAtMicros = context.listenedMicros();
        current.retries = 0;
        boolean mayRestore = current.mayReplaceLog.getAsBoolean();
        int windowPieces = current.hurried ? HURRIED_WINDOW_PIECES : WINDOW_PIECES;
        while (current.nextOffset < current.sizeBytes
                && current.awaitedOffsets.size() + current.piecesBeingWritten < windowPieces) {
            if (!current.hurried && !takeTurnToFetch(current)) {
                return;
            }
            current.awaitedOffsets.add(current.nextOffset);
            fetch(current, current.nextOffset);
            current.nextOffset += context.settings.entryBytes();
        }
        if (current.awaitedOffsets.isEmpty() && current.piecesBeingWritten == 0) {
            if (mayRestore) {
                restore(current);
            } else {
                advanceAfter(ASK_AGAIN_MICROS, current);
            }
        }
    }

    /** Tells whether the pace allows another piece now. If not, the transfer advances when it does. */
    private boolean takeTurnToFetch(Transfer current) {
        long now = context.loop.nowMicros();
        if (now >= current.nextFetchMicros) {
            long bytesPerSecond = Math.max(
                    1 + context.settings.checkpointBytesPerSecond() / PACE_DIVISOR,
                    current.sizeBytes / MAX_PACED_SECONDS);
            // Counting from now would add each timer's lateness to the pace. Only a short delay is made up for.
            long dueMicros = Math.max(current.nextFetchMicros, now - context.settings.heartbeatMicros());
            current.nextFetchMicros = dueMicros + Micros.ofSeconds(1) * context.settings.entryBytes() / bytesPerSecond;
            return true;
        }
        advanceAfter(current.nextFetchMicros - now, current);
        return false;
    }

    private void advanceAfter(long micros, Transfer current) {
        if (!current.resting) {
            current.resting = true;
            context.loop.schedule(
                    micros,
                    () -> context.step(() -> {
                        current.resting = false;
                        if (current.equals(transfer)) {
                            advance(current);
                        }
                    }));
        }
    }

    private void fetch(Transfer current, long offset) {
        context.send(current.source, new Message.Fetch(current.index, offset, context.settings.entryBytes()));
    }

    private void restore(Transfer complete) {
        transfer = null;
        restoring = true;
        StateMachine.Restore restore = machine.restore();
        complete.download.finish(
                restore,
                checkpoint -> context.step(() -> {
                    restoring = false;
                    onDurable.accept(checkpoint, restore);
                }),
                damage -> context.step(() -> {
                    LOG.error("The checkpoint from server {} is damaged ({})", complete.source, damage);
                    restoring = false;
                    complete.download.cancel();
                    context.send(complete.source, new Message.Spoiled(complete.index));
                }));
    }
}
