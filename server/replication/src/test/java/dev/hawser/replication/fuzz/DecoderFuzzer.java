package dev.hawser.replication.fuzz;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.checkpoint.CheckpointFolder;
import dev.hawser.replication.checkpoint.StoredCheckpoint;
import dev.hawser.replication.harness.FakeLoop;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Scheduler;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.wal.Recovery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * A Jazzer target for everything that replication reads from a disk or a peer. The first byte picks the decoder. The
 * disk's decoders get the bytes both raw and inside valid checksums, which a fuzzer would never guess.
 */
public final class DecoderFuzzer {
    static final int MESSAGE = 0;
    static final int RAW_SEGMENT = 1;
    static final int FLUSH_PAYLOAD = 2;
    static final int RAW_CHECKPOINT = 3;
    static final int CHECKPOINT_HEADER = 4;

    private DecoderFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length > 0) {
            accepts(Math.floorMod(input[0], 5), Arrays.copyOfRange(input, 1, input.length));
        }
    }

    /** Tells whether the bytes were taken as valid. Any exception is a finding. */
    static boolean accepts(int decoder, byte[] bytes) {
        return switch (decoder) {
            case MESSAGE -> readMessage(bytes);
            case RAW_SEGMENT -> readSegment(bytes);
            case FLUSH_PAYLOAD -> readSegment(flush(bytes));
            case RAW_CHECKPOINT -> readCheckpoint(bytes);
            default -> readCheckpoint(checkpoint(bytes));
        };
    }

    /** Lays out the first flush of segment 1, as docs/disk-format.md says. */
    static byte[] flush(byte[] payload) {
        int cells = (20 + payload.length + 123) / 124;
        ByteBuffer content = ByteBuffer.allocate(124 * cells);
        content.putInt(0).putInt(2).putInt(payload.length).putLong(1).put(payload);
        ByteBuffer flush = ByteBuffer.allocate(128 * cells);
        for (int cell = 0; cell < cells; cell++) {
            flush.putInt(cell == 0 ? ~1 : 1).put(content.array(), 124 * cell, 124);
        }
        byte[] covered = ByteBuffer.allocate(flush.capacity() - 4)
                .put(flush.array(), 0, 4)
                .put(flush.array(), 8, flush.capacity() - 8)
                .array();
        return flush.putInt(4, checksum(covered)).array();
    }

    /** Lays out a checkpoint without chunks, as docs/disk-format.md says. */
    static byte[] checkpoint(byte[] header) {
        int endOffset = 8 + header.length;
        return ByteBuffer.allocate(endOffset + 8)
                .putInt(header.length)
                .putInt(checksum(ByteBuffer.allocate(12 + header.length)
                        .putLong(0)
                        .putInt(header.length)
                        .put(header)
                        .array()))
                .put(header)
                .putInt(-1)
                .putInt(checksum(
                        ByteBuffer.allocate(12).putLong(endOffset).putInt(-1).array()))
                .array();
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static boolean readMessage(byte[] bytes) {
        byte[] encoded;
        try {
            encoded = Envelope.decode(bytes).encode();
        } catch (MalformedException refused) {
            return false;
        }
        if (!Arrays.equals(Envelope.decode(encoded).encode(), encoded)) {
            throw new AssertionError("a message changes on its way");
        }
        return true;
    }

    private static boolean readSegment(byte[] bytes) {
        var disk = new MemoryDisk();
        disk.put("wal-000000000001", bytes);
        try {
            return !Recovery.read(disk, new TreeMap<>(), List.of()).states().isEmpty();
        } catch (IOException refused) {
            return false;
        }
    }

    private static boolean readCheckpoint(byte[] bytes) {
        var disk = new MemoryDisk();
        disk.put(CheckpointFolder.name(0, 9), bytes);
        var scheduler = new Scheduler(0);
        var loop = new FakeLoop(scheduler);
        List<StoredCheckpoint> restored = new ArrayList<>();
        var nowhere = new StateMachine.Restore() {
            @Override
            public void accept(byte[] chunk) {}

            @Override
            public void install(long index) {}
        };
        new CheckpointFolder(new GuardedDisk(disk, failure -> {}), loop, 1, 0)
                .filesOf(0, 9, loop)
                .restore(9, nowhere, restored::add, damage -> {});
        scheduler.runFor(Micros.ofSeconds(10));
        return !restored.isEmpty();
    }
}
