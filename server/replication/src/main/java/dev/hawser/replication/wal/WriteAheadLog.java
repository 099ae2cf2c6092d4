package dev.hawser.replication.wal;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the changes of all groups to one series of files. Whatever arrives during an fsync shares the next one.
 * Replicas use it through a {@link GroupLog}, which also bounds what each has waiting here.
 */
public final class WriteAheadLog {
    private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final int MAX_BATCH_BYTES = 8 << 20;
    /** A buffer up to this size is kept until the log goes quiet, so that a busy log makes no garbage. */
    private static final int MAX_KEPT_BYTES = 2 << 20;

    /** The log may exceed the groups' allowances by this many times the smallest log that is worth a checkpoint. */
    private static final int SLACK_FACTOR = 8;

    private final GuardedDisk guarded;
    private final Loop loop;
    private final Loop background;
    private final ReplicationSettings settings;
    private final IntConsumer onPinning;
    private final Segments segments;
    private final SpareFiles spares;
    private final IncompleteGroups incomplete;
    private final ByteWriter out = new ByteWriter();

    // Shared with the replicas' loops, under this object's lock.
    private final ArrayDeque<Write> waiting = new ArrayDeque<>();
    private boolean flushPosted;

    private volatile long syncedSequence;
    private volatile boolean markingAll;
    private Disk.@Nullable File file;
    private boolean preallocated;
    private long offset;
    private long sequence;
    private boolean sealPlanned;
    private boolean extentPlanned;
    private boolean closed;

    private record Write(
            @Nullable LogRecord record, @Nullable Runnable whenSynced) {}

    /** Continues a recovered log. The listener hears, on the log's loop, of groups that keep old segments alive. */
    public WriteAheadLog(
            Recovery recovered,
            GuardedDisk guarded,
            Loop loop,
            Loop background,
            ReplicationSettings settings,
            IntConsumer onPinning) {
        this.guarded = guarded;
        this.loop = loop;
        this.background = background;
        this.settings = settings;
        this.onPinning = onPinning;
        this.segments = recovered.segments();
        this.incomplete = recovered.incomplete();
        this.sequence = recovered.lastSequence();
        this.syncedSequence = sequence;
        this.spares = new SpareFiles(guarded, background, settings.segmentBytes());
    }

    /** Queues a record. The task runs on the log's loop once it, and all before it, are durable. */
    synchronized void submit(@Nullable LogRecord record, @Nullable Runnable whenSynced) {
        waiting.add(new Write(record, whenSynced));
        postFlush();
    }

    /** See {@link Segments#release}. It takes effect after the records that were submitted before. */
    void release(int group, long index, long allowanceBytes) {
        submit(null, () -> {
            segments.release(group, index, allowanceBytes);
            retireUnneeded();
        });
    }

    public List<Integer> forkedGroups() {
        return incomplete.forked();
    }

    boolean isIncomplete(int group) {
        return markingAll || incomplete.contains(group);
    }

    /** Changes a group's note after the records that were submitted before, and runs the task once that is durable. */
    void setIncomplete(int group, boolean isIncomplete, Runnable whenSynced) {
        submit(
                null,
                () -> guarded.attempt(disk -> {
                    if (isIncomplete) {
                        incomplete.addAll(disk, List.of(group));
                    } else {
                        incomplete.remove(disk, group);
                    }
                    whenSynced.run();
                }));
    }

    void markForked(int group) {
        submit(null, () -> guarded.attempt(disk -> incomplete.addForked(disk, group)));
    }

    /** Notes that every group in the log is incomplete, which holds at once, and runs the task once that is durable. */
    public void markAllIncomplete(Runnable whenSynced) {
        markingAll = true;
        submit(
                null,
                () -> guarded.attempt(disk -> {
                    incomplete.addAll(disk, segments.states().keySet());
                    markingAll = false;
                    whenSynced.run();
                }));
    }

    /** Any thread may ask. */
    public long syncedSequence() {
        return syncedSequence;
    }

    /** Writes what is waiting, closes the file, and leaves the extent to the background loop. Any thread may call it. */
    public CompletableFuture<Void> close() {
        return CompletableFuture.runAsync(
                () -> {
                    while (hasWaiting()) {
                        flush();
                    }
                    if (sealPlanned && !closed) {
                        guarded.attempt(disk -> writeFlush(disk, List.of()));
                    }
                    noteExtent();
                    closed = true;
                    spares.close();
                    try {
                        closeFile();
                    } catch (IOException e) {
                        LOG.warn("Could not close the write-ahead log", e);
                    }
                },
                loop);
    }

    private synchronized boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    private synchronized void postFlush() {
        if (!flushPosted && !waiting.isEmpty()) {
            flushPosted = true;
            loop.execute(this::flush);
        }
    }

    private synchronized void takeBatch(List<LogRecord> records, List<Runnable> tasks) {
        long bytes = 0;
        while (bytes < MAX_BATCH_BYTES && !waiting.isEmpty()) {
            Write write = waiting.remove();
            if (write.record() != null) {
                records.add(write.record());
                bytes += Entry.sizeBytes(write.record().entries());
            }
            if (write.whenSynced() != null) {
                tasks.add(write.whenSynced());
            }
        }
    }

    /** Only now is the next flush posted, so that it comes after whatever the tasks have posted to send their messages. */
    private synchronized void endFlush() {
        flushPosted = false;
        postFlush();
    }

    private void flush() {
        List<LogRecord> records = new ArrayList<>();
        List<Runnable> tasks = new ArrayList<>();
        takeBatch(records, tasks);
        try {
            if (!closed) {
                guarded.attempt(disk -> writeAndRun(disk, records, tasks));
            }
        } finally {
            endFlush();
        }
    }

    private void writeAndRun(Disk disk, List<LogRecord> records, List<Runnable> tasks) throws IOException {
        if (!records.isEmpty()) {
            writeFlush(disk, records);
            planSeal();
            planExtent();
        }
        tasks.forEach(Runnable::run);
    }

    /** Follows the last flush of a burst with an empty one, or damage to it would pass for a torn tail. */
    private void planSeal() {
        if (sealPlanned) {
            return;
        }
        sealPlanned = true;
        long lastSequence = sequence;
        loop.schedule(settings.sealDelayMicros(), () -> {
            sealPlanned = false;
            if (sequence != lastSequence) {
                planSeal();
            } else if (!closed) {
                out.clear();
                guarded.attempt(disk -> writeFlush(disk, List.of()));
            }
        });
    }

    private void writeFlush(Disk disk, List<LogRecord> records) throws IOException {
        Slice payload = encode(records);
        Disk.File current = file;
        if (current != null
                && offset + Flush.sizeBytes(payload.length()) <= settings.segmentBytes()
                && (preallocated || !spares.hasOne())) {
            append(current, payload, records);
            return;
        }
        // A segment opens with every group's state, so that no older one is needed for a term or a vote.
        List<LogRecord> opening = new ArrayList<>();
        segments.states()
                .forEach((group, state) -> opening.add(new LogRecord(group, state, LogRecord.KEEP_ALL, List.of())));
        opening.addAll(records);
        append(beginSegment(disk), encode(opening), records);
        retireUnneeded();
        segments.groupsPinning(SLACK_FACTOR * settings.checkpointLogBytes(), settings.segmentBytes())
                .forEach(onPinning::accept);
    }

    /** The extent goes first, or the next start could take a retired segment for a lost one. */
    private void retireUnneeded() {
        List<String> unneeded = segments.takeUnneeded();
        if (!unneeded.isEmpty()) {
            noteExtent();
            unneeded.forEach(spares::retire);
        }
    }

    private void planExtent() {
        if (!extentPlanned) {
            extentPlanned = true;
            loop.schedule(settings.extentDelayMicros(), () -> {
                extentPlanned = false;
                noteExtent();
            });
        }
    }

    /** No commit waits for this. */
    private void noteExtent() {
        if (!closed) {
            var extent = new Extent(segments.oldestNumber(), syncedSequence);
            background.execute(() -> guarded.attempt(extent::write));
        }
    }

    /** Returns bytes that are good until the next call. */
    private Slice encode(List<LogRecord> records) {
        long estimate = 0;
        for (LogRecord record : records) {
            estimate += 32 + Entry.sizeBytes(record.entries());
        }
        out.rewind().reserve(Math.toIntExact(estimate));
        records.forEach(record -> record.write(out));
        return out.toSlice();
    }

    private void append(Disk.File to, Slice payload, List<LogRecord> records) throws IOException {
        int size = Flush.sizeBytes(payload.length());
        out.reserve(size - payload.length());
        to.write(offset, Flush.layOut(payload, segments.newestNumber(), ++sequence, out.array()));
        to.sync();
        syncedSequence = sequence;
        offset += size;
        segments.add(records, size);
        out.clear(MAX_KEPT_BYTES);
    }

    private Disk.File beginSegment(Disk disk) throws IOException {
        closeFile();
        long number = segments.newestNumber() + 1;
        String spare = spares.take();
        if (spare != null) {
            disk.rename(spare, Segments.name(number));
        }
        Disk.File opened = disk.open(Segments.name(number));
        file = opened;
        disk.syncFolder();
        preallocated = spare != null;
        offset = 0;
        segments.begin(number);
        return opened;
    }

    private void closeFile() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
