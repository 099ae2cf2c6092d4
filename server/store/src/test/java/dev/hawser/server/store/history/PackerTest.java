package dev.hawser.server.store.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.peers.Coverage;
import dev.hawser.server.peers.Coverage.Hole;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever is packed into a file comes out as the same bytes. */
class PackerTest {
    private final Random random = new Random(1);
    private final List<Block> written = new ArrayList<>();
    private boolean mayPack = true;
    private long time = 1_000_000;
    private FileDisk disk;
    private GroupHistory history;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        disk = FileDisk.lock(folder);
        history = historyWith(HistorySettings.DEFAULT, 1 << 20);
    }

    @AfterEach
    void close() throws IOException {
        disk.close();
    }

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    /** Its table is tiny and its files are short, so most suggestions are stale. Packing also begins in the middle of a file. */
    @ParameterizedTest
    @MethodSource("seeds")
    void anyRecordsComeBackAfterARestart(int seed) throws IOException {
        random.setSeed(seed);
        history = historyWith(new HistorySettings(Long.MAX_VALUE, Long.MAX_VALUE, 200_000, 0), 8 << seed % 12);
        List<byte[]> values = IntStream.range(0, 30)
                .mapToObj(unused -> bytes(1 + random.nextInt(1 << random.nextInt(11))))
                .toList();

        for (int write = 0; write < 40; write++) {
            mayPack = write >= 3;
            List<Block> blocks = new ArrayList<>();
            for (int left = random.nextInt(4); left >= 0; left--) {
                blocks.add(batch(1 + random.nextInt(20), record -> addAnyChanges(record, values)));
            }
            history.add(blocks);
        }

        assertThat(storedBytes()).isLessThan(plainBytes());
        assertThat(allOf(history)).isEqualTo(encoded(written));
        assertThat(allOf(restarted())).isEqualTo(encoded(written));
    }

    @Test
    void namesOfFieldsAndLabelsAreStoredOnceForABlock() throws IOException {
        history.add(List.of(batch(100, record -> addUpdate(record, bytes(10)))));

        assertThat(storedBytes()).isLessThan(plainBytes() / 2);
    }

    @Test
    void smallUpdatesDoNotRepeatALargeObjectButNoFileGrowsTooMuchByUnpacking() throws IOException {
        byte[] document = bytes(100_000);
        for (int update = 0; update < 100; update++) {
            history.add(List.of(batch(1, record -> addUpdate(record, document))));
        }

        assertThat((double) plainBytes() / storedBytes()).isBetween(3.5, (double) Packer.MAX_RATIO);
        assertThat(allOf(history)).isEqualTo(encoded(written));
    }

    @Test
    void aHistoryThatKeepsNothingStillSaysHowFarItsGroupHasCome() throws IOException {
        Block dropped = batch(1, record -> addUpdate(record, bytes(10)));
        history.noteApplied(dropped.summary());
        history.sync();
        assertThat(history.spans())
                .extracting(Coverage.Span::through)
                .containsExactly(dropped.summary().through());

        Block kept = batch(1, record -> addUpdate(record, bytes(10)));
        history.add(List.of(kept));
        history.noteApplied(kept.summary());
        history.dropOldest();
        assertThat(history.spans())
                .extracting(Coverage.Span::through)
                .containsExactly(kept.summary().through());
    }

    @Test
    void aLoneCommitTakesNoMoreRoomThanPlain() throws IOException {
        history.add(List.of(batch(1, record -> addUpdate(record, bytes(200)))));

        assertThat(storedBytes()).isEqualTo(plainBytes());
    }

    @Test
    void nothingIsPackedWhileAnOlderReleaseMayOpenTheFolder() throws IOException {
        mayPack = false;
        history.add(List.of(batch(100, record -> addUpdate(record, bytes(10)))));

        assertThat(content(disk.list().get(0))).isEqualTo(encoded(written));
    }

    @Test
    void valuesThatHashAlikeStayApart() throws IOException {
        List<byte[]> twins = List.of(withOwnChecksum(bytes(300)), withOwnChecksum(bytes(300)));
        assertThat(Block.checksum(twins.get(0), 0, 304)).isEqualTo(Block.checksum(twins.get(1), 0, 304));

        Block inOneBlock = batch(2, record -> addUpdate(record, twins.get((int) (time % 2))));
        history.add(List.of(inOneBlock, batch(1, record -> addUpdate(record, twins.get(0)))));
        history.add(List.of(batch(1, record -> addUpdate(record, twins.get(1)))));
        history.add(List.of(batch(1, record -> addUpdate(record, twins.get(0)))));

        assertThat(allOf(history)).isEqualTo(encoded(written));
    }

    @Test
    void damageToAValueIsFoundByABlockThatRefersToIt() throws IOException {
        byte[] document = bytes(100_000);
        history.add(List.of(batch(1, record -> addUpdate(record, document))));
        history.add(List.of(batch(1, record -> addUpdate(record, document))));
        Segment segment = history.segments().iterator().next();
        Segment.Extent second = segment.extents().get(1);

        try (Disk.File file = disk.open(disk.list().get(0))) {
            file.write(50_000, ByteBuffer.wrap(bytes(8)));
        }

        assertThatThrownBy(() -> segment.read(second)).isInstanceOf(Segment.DamagedException.class);
    }

    @Test
    void aRecoveryShortensAPackedFileWithoutUnpackingIt() throws IOException {
        byte[] document = bytes(100_000);
        for (int update = 0; update < 4; update++) {
            history.add(List.of(batch(1, record -> addUpdate(record, document))));
        }
        String original = disk.list().get(0);

        var carried = new CarriedHistory(disk);
        carried.select(1, List.of(new CarriedHistory.Kept(1, 3, List.of(1))));
        disk.delete(original);
        carried.complete(sink -> {}, new CarriedHistory.Duty(List.of(1), List.of(), 0));

        assertThat(content(original).length).isLessThan(2 * document.length);
        assertThat(allOf(restarted())).isEqualTo(encoded(written.subList(0, 3)));
    }

    private void addUpdate(ByteWriter record, byte[] untouched) {
        byte[] before = Fields.merge(Fields.of("description", untouched), Fields.of("status", bytes(4)));
        var patch = new Change.Patch(Key.of("containers" + random.nextInt(1_000)), Fields.of("status", bytes(4)));
        HistoryRecord.addChange(record, 7, patch, before);
    }

    private void addAnyChanges(ByteWriter record, List<byte[]> values) {
        for (int left = random.nextInt(4); left >= 0; left--) {
            Key key = Key.wrap(bytes(random.nextInt(1 << random.nextInt(6))));
            Change change = switch (random.nextInt(4)) {
                case 0 -> new Change.Put(key, anyObject(values));
                case 1 -> new Change.Patch(key, anyObject(values));
                case 2 -> new Change.Delete(key);
                default -> new Change.Add(key, random.nextLong());
            };
            boolean isNew = change instanceof Change.Add || random.nextInt(5) == 0;
            HistoryRecord.addChange(record, random.nextInt(300), change, isNew ? null : anyObject(values));
        }
    }

    /** Some have more fields than are cut apart, and some are no fields at all. */
    private byte[] anyObject(List<byte[]> values) {
        if (random.nextInt(20) == 0) {
            return bytes(random.nextInt(300));
        }
        var object = new ByteWriter();
        for (int left = random.nextInt(random.nextInt(30) == 0 ? 100 : 5); left > 0; left--) {
            object.writeString("a".repeat(random.nextInt(12)) + random.nextInt(3) + "z".repeat(random.nextInt(12)));
            object.writeBytes(
                    random.nextBoolean() ? values.get(random.nextInt(values.size())) : bytes(random.nextInt(4)));
        }
        return object.toArray();
    }

    private Block batch(int commits, Consumer<ByteWriter> changes) {
        long index = written.size() + 1L;
        long startTime = time;
        var records = new ByteWriter();
        for (int commit = 0; commit < commits; commit++) {
            int start = records.size();
            var position = new HistoryPosition(++time, new TxId(3, random.nextLong(), time - random.nextInt(9_000)), 0);
            HistoryRecord.begin(records, position, new HistoryRecord.Stamp(index, "planner", "a move within the yard"));
            changes.accept(records);
            HistoryRecord.finish(records, start);
        }
        var summary = new Summary(
                Recorder.lastSequenceOf(index - 1),
                Recorder.lastSequenceOf(index),
                startTime,
                time,
                1,
                index,
                HistoryPosition.after(startTime),
                HistoryPosition.after(time),
                new TreeMap<>());
        var block = new Block(summary, records.toSlice());
        written.add(block);
        return block;
    }

    private GroupHistory historyWith(HistorySettings settings, int tableBytes) {
        return new GroupHistory(1, disk, settings, new Packer(tableBytes, Sizes.SHIPPED, () -> mayPack));
    }

    private GroupHistory restarted() throws IOException {
        GroupHistory next = historyWith(HistorySettings.DEFAULT, 0);
        for (String name : disk.list()) {
            next.load(name);
        }
        return next;
    }

    /** Returns the blocks as another store gets them. */
    private static byte[] allOf(GroupHistory from) throws IOException {
        Slice blocks = from.blocksIn(new Hole(0, Long.MAX_VALUE), Integer.MAX_VALUE);
        return Arrays.copyOf(blocks.array(), blocks.length());
    }

    private static byte[] encoded(List<Block> blocks) {
        var out = new ByteWriter();
        blocks.forEach(block -> block.write(out));
        return out.toArray();
    }

    private long plainBytes() {
        return encoded(written).length;
    }

    private long storedBytes() {
        return history.segments().stream().mapToLong(Segment::bytes).sum();
    }

    private byte[] content(String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            byte[] bytes = new byte[(int) file.size()];
            file.read(0, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Any bytes that are followed by their checksum have the same checksum. */
    private static byte[] withOwnChecksum(byte[] bytes) {
        return ByteBuffer.allocate(bytes.length + Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(bytes)
                .putInt(Block.checksum(bytes, 0, bytes.length))
                .array();
    }
}
