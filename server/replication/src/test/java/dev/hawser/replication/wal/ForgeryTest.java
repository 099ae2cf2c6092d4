package dev.hawser.replication.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.harness.FakeLoop;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Scheduler;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Operation;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A client chooses most of the bytes in the log. The client here also knows where each of its bytes will land, and
 * exactly what the log would write there itself. The tests know nothing of the format, so they hold for the next one.
 */
class ForgeryTest {
    private static final int SECTOR_BYTES = 512;
    private static final int VALUE_BYTES = 8 * SECTOR_BYTES;
    private static final byte[] HONEST = {1, 2, 3};

    @Test
    void whatARecycledSegmentHeldBeforeIsNeverARecord() throws IOException {
        byte[] written = segment(2, List.of(HONEST));
        byte[] recycled = segment(1, List.of(valueThatImitates(segment(2, Collections.nCopies(200, HONEST)))));
        System.arraycopy(written, 0, recycled, 0, written.length);

        assertThat(recover(2, recycled)).containsExactly(HONEST);
    }

    @Test
    void aWriteThatIsCutShortAfterItsStampDoesNotReviveWhatTheCellHeldBefore() throws IOException {
        byte[] written = segment(2, List.of(HONEST, HONEST));
        byte[] recycled = segment(1, List.of(HONEST, new byte[] {9, 9, 9}));
        int secondFlush = segment(2, List.of(HONEST)).length;
        System.arraycopy(written, 0, recycled, 0, secondFlush + Integer.BYTES);

        assertThat(recover(2, recycled)).containsExactly(HONEST);
    }

    @Test
    void theRemainsOfATornFlushAreNeverARecord() throws IOException {
        byte[] torn = segment(1, List.of(valueThatImitates(segment(1, Collections.nCopies(200, HONEST)))));
        Arrays.fill(torn, 0, SECTOR_BYTES, (byte) 0);

        assertThat(recover(1, torn)).isEmpty();
    }

    @Test
    void aTornFlushNeverPassesForWholeThoughItsChecksumMatches() throws IOException {
        // This is the polynomial of CRC32C. Adding it anywhere in a message leaves the checksum as it was.
        byte[] invisible = {(byte) 0xF1, 0x76, (byte) 0xEC, 0x05, 0x01};
        byte[] value = new byte[VALUE_BYTES];
        for (int at = 0; at < VALUE_BYTES; at += SECTOR_BYTES) {
            System.arraycopy(invisible, 0, value, at, invisible.length);
        }
        byte[] whole = segment(2, List.of(value));
        byte[] before = segment(1, List.of(new byte[VALUE_BYTES]));
        assertThat(recover(2, whole)).containsExactly(value);

        for (int lost = SECTOR_BYTES; lost < VALUE_BYTES; lost += SECTOR_BYTES) {
            byte[] torn = whole.clone();
            System.arraycopy(before, lost, torn, lost, SECTOR_BYTES);

            assertThat(recover(2, torn)).isEmpty();
        }
    }

    /** Returns the value whose every byte, as the first in a log, is what the model has at the place where it lands. */
    private static byte[] valueThatImitates(byte[] model) throws IOException {
        byte[] value = new byte[VALUE_BYTES];
        byte[] withZeros = segment(1, List.of(value));
        Arrays.fill(value, (byte) -1);
        byte[] withOnes = segment(1, List.of(value));
        int[] places = IntStream.range(0, withZeros.length)
                .filter(at -> withZeros[at] == 0 && withOnes[at] == -1)
                .toArray();
        assertThat(places).hasSize(VALUE_BYTES);
        for (int i = 0; i < VALUE_BYTES; i++) {
            value[i] = model[places[i]];
        }
        return value;
    }

    /** Returns what the log writes to the segment with this number, given one value for each flush. */
    private static byte[] segment(int number, List<byte[]> values) throws IOException {
        MemoryDisk disk = diskBefore(number);
        run(disk, values);
        return disk.get(Segments.name(number));
    }

    /** Returns the values that a starting server finds in a segment, and checks that it sees no damage. */
    private static List<byte[]> recover(int number, byte[] segment) throws IOException {
        MemoryDisk disk = diskBefore(number);
        disk.put(Segments.name(number), segment);
        List<Entry> entries = Recovery.read(disk, Map.of(), List.of()).takeEntries(0);
        assertThat(disk.list()).allMatch(name -> name.matches("wal-\\d+|log-extent"));
        return entries.stream()
                .map(entry -> ((Operation.Part) entry.operation()).bytes())
                .toList();
    }

    /** Each start of a server begins a segment. */
    private static MemoryDisk diskBefore(int number) throws IOException {
        var disk = new MemoryDisk();
        for (int earlier = 1; earlier < number; earlier++) {
            run(disk, List.of());
        }
        return disk;
    }

    private static void run(MemoryDisk disk, List<byte[]> values) throws IOException {
        var scheduler = new Scheduler(0);
        var idle = new FakeLoop(scheduler);
        idle.kill();
        var guarded = new GuardedDisk(disk, failure -> {
            throw new AssertionError(failure);
        });
        var wal = new WriteAheadLog(
                Recovery.read(disk, Map.of(), List.of()),
                guarded,
                new FakeLoop(scheduler),
                idle,
                ReplicationSettings.defaults(),
                group -> {});
        var log = new GroupLog(wal, 0, HardState.NEW);
        log.setVote(1, 1);
        for (int i = 0; i < values.size(); i++) {
            log.append(new Entry(1, i + 1, new Operation.Part(values.get(i), true)));
            log.flush();
            scheduler.runFor(100);
        }
        log.flush();
        scheduler.runFor(100);
    }
}
