package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files whose checksums are right, and that no cluster could take as they are. */
class BackupFileTest {
    private final Path file;

    BackupFileTest(@TempDir Path folder) {
        file = folder.resolve("port.backup");
    }

    @Test
    void anObjectThatIsTooLargeFailsTheCheck() throws IOException {
        write(block(0, "a", Fields.of("cargo", new byte[Fields.MAX_OBJECT_BYTES])));

        assertThatThrownBy(() -> BackupFile.verify(file)).hasMessageContainingAll("'yard'", "too large");
    }

    @Test
    void blocksThatAreOutOfOrderFailTheCheck() throws IOException {
        write(block(0, "a", Fields.NONE), block(0, "a", Fields.NONE));
        assertThatThrownBy(() -> BackupFile.verify(file)).hasMessageContaining("out of order");

        write(block(1, "a", Fields.NONE), block(0, "b", Fields.NONE));
        assertThatThrownBy(() -> BackupFile.verify(file)).hasMessageContaining("out of order");
    }

    @Test
    void aRecordThatTheLastReleasePutOverAPlainValueIsRidOfThatValue() throws IOException {
        byte[] plain = Fields.of("", new byte[] {5, 'x'});
        byte[] record = Fields.of("box", new byte[] {5, 'y'});
        writeFormatOne(block(0, "a", Fields.merge(plain, record)), block(0, "b", plain), block(0, "c", Fields.NONE));

        try (BackupFile backup = BackupFile.open(file)) {
            for (byte[] expected : List.of(record, plain, Fields.NONE)) {
                assertThat(Objects.requireNonNull(backup.nextBlock())
                                .objects()
                                .get(0)
                                .object())
                        .isEqualTo(expected);
            }
        }
    }

    private void writeFormatOne(Block... blocks) throws IOException {
        List<ByteWriter> records = new ArrayList<>();
        records.add(new ByteWriter()
                .writeLong(1)
                .writeVarint(1)
                .writeVarint(0)
                .writeStrings(List.of("yard"))
                .writeVarint(blocks.length));
        for (Block block : blocks) {
            var record = new ByteWriter();
            block.write(record);
            records.add(record);
        }
        var checksum = new CRC32C();
        try (var out = new DataOutputStream(Files.newOutputStream(file))) {
            out.writeBytes("HWBK");
            out.writeInt(1);
            for (ByteWriter record : records) {
                checksum.update(record.toArray());
                out.writeInt(record.size());
                out.writeInt((int) checksum.getValue());
                out.write(record.toArray());
            }
        }
    }

    private static Block block(int share, String key, byte[] object) {
        return new Block(share, List.of(new Change.Put(Key.of(key), object)));
    }

    private void write(Block... blocks) throws IOException {
        try (var out = new DataOutputStream(Files.newOutputStream(file))) {
            var writer = new BackupFile.Writer(
                    out, new Manifest(1, 1, Instant.EPOCH, List.of("yard", "ship"), blocks.length, List.of(0L, 0L)));
            for (Block block : blocks) {
                writer.write(block);
            }
        }
    }
}
