package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files whose checksums are right, and that no cluster would take. */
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

    private static Block block(int share, String key, byte[] object) {
        return new Block(share, List.of(new Change.Put(Key.of(key), object)));
    }

    private void write(Block... blocks) throws IOException {
        Files.deleteIfExists(file);
        try (var out = new RecordWriter(file, BackupFile.MAGIC)) {
            out.write(new Manifest(
                    1,
                    1,
                    Instant.EPOCH,
                    List.of("yard", "ship"),
                    blocks.length,
                    List.of(0L, 0L),
                    0,
                    List.of(),
                    Revocations.NONE,
                    List.of(),
                    Colocations.NONE,
                    Quotas.NONE,
                    List.of(),
                    List.of())::write);
            for (Block block : blocks) {
                out.write(block::write);
            }
            out.publish();
        }
    }
}
