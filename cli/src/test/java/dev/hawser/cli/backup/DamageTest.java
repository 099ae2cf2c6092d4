package dev.hawser.cli.backup;

import static dev.hawser.cli.backup.MadeUpFolder.caughtUp;
import static dev.hawser.cli.backup.MadeUpFolder.commit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage to a file is named. Only a log's unfinished last record passes. */
class DamageTest {
    private static final long NAMED_FAULT = -1;

    private final MadeUpFolder folder;
    private final BackupFolder files;

    DamageTest(@TempDir Path path) {
        folder = new MadeUpFolder(path);
        files = folder.files();
    }

    @Test
    void everyFlippedBitIsNamed() throws IOException {
        fill();
        for (Path file : List.of(files.base(1), files.log(1))) {
            assertThatFlipsAreNamed(file, 0, (int) Files.size(file));
        }
    }

    @Test
    void aFlippedLengthIsNamedInALogOfFormat3Too() throws IOException {
        copyFormat3();
        assertThat(lastTime()).isPositive();

        for (int start : recordStarts()) {
            assertThatFlipsAreNamed(files.log(1), start, start + Integer.BYTES);
        }
    }

    @Test
    void alsoIfItsRecordHasASecondFlaw() throws IOException {
        copyFormat3();
        List<Integer> starts = recordStarts();
        byte[] log = Files.readAllBytes(files.log(1));
        log[starts.get(1) + 1] ^= 1;
        log[starts.get(2) - 1] ^= 1;
        Files.write(files.log(1), log);

        assertThat(lastTime()).isEqualTo(NAMED_FAULT);
    }

    @Test
    void garbageFromALengthOnwardsIsNamedIfARecordFollows() throws IOException {
        copyFormat3();
        List<Integer> starts = recordStarts();
        byte[] sound = Files.readAllBytes(files.log(1));
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            int record = random.nextInt(starts.size() - 1);
            int start = starts.get(record);
            byte[] garbage = new byte[random.nextInt(starts.get(record + 1) - start)];
            random.nextBytes(garbage);
            ByteBuffer log = ByteBuffer.wrap(sound.clone()).put(start, garbage);
            Files.write(
                    files.log(1),
                    log.putInt(start, sound.length + random.nextInt(1 << 20)).array());

            assertThat(lastTime()).as("round %d", round).isEqualTo(NAMED_FAULT);
        }
    }

    @Test
    void anUnfinishedRecordOfFormat3IsNoDamage() throws IOException {
        copyFormat3();
        int endOfHead = recordStarts().get(1);
        long size = Files.size(files.log(1));
        for (long length = size - 1; length >= endOfHead; length -= 1 + size / 1_000) {
            truncate(files.log(1), length);
            assertThat(files.readLogs(1, increment -> true).fault())
                    .as("cut at %d", length)
                    .isNull();
        }
    }

    @Test
    void aCutIsNamedOrLosesOnlyTheRecordsThatItTouches() throws IOException {
        fill();
        List<Integer> starts = recordStarts();
        for (long length = Files.size(files.log(1)) - 1; length >= 0; length--) {
            long cut = length;
            truncate(files.log(1), cut);
            long wholeRecords = starts.stream().filter(start -> start <= cut).count() - 1;
            assertThat(lastTime()).isEqualTo(wholeRecords < 1 ? NAMED_FAULT : Micros.ofSeconds(wholeRecords));
        }
        Files.delete(files.log(1));
        for (long length = Files.size(files.base(1)) - 1; length >= 0; length--) {
            truncate(files.base(1), length);
            assertThat(lastTime()).isEqualTo(NAMED_FAULT);
        }
    }

    private void copyFormat3() throws IOException {
        var saved = new BackupFolder(Path.of("src/test/saved/backup-3/sample.continuous"));
        Files.copy(saved.base(1), files.base(1));
        Files.copy(saved.log(1), files.log(1));
    }

    private void fill() throws IOException {
        folder.addBase(1, 1, 1);
        folder.addLog(1, 1, commit(2, 2), caughtUp(3), commit(4, 4));
        assertThat(lastTime()).isEqualTo(Micros.ofSeconds(4));
    }

    private List<Integer> recordStarts() throws IOException {
        ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(files.log(1)));
        List<Integer> starts = new ArrayList<>();
        for (int start = 8; start < log.limit(); start += 8 + log.getInt(start)) {
            starts.add(start);
        }
        return starts;
    }

    private void assertThatFlipsAreNamed(Path path, int from, int to) throws IOException {
        byte[] sound = Files.readAllBytes(path);
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            for (int at = from; at < to; at++) {
                for (int bit = 0; bit < Byte.SIZE; bit++) {
                    file.seek(at);
                    file.write(sound[at] ^ (1 << bit));
                    assertThat(lastTime())
                            .as("bit %d of byte %d in %s", bit, at, path)
                            .isEqualTo(NAMED_FAULT);
                }
                file.seek(at);
                file.write(sound[at]);
            }
        }
    }

    private static void truncate(Path path, long length) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(length);
        }
    }

    private long lastTime() {
        try {
            BackupFile.verify(files.base(1));
            return RestorePoint.find(files, null).time();
        } catch (IOException | IllegalStateException fault) {
            assertThat(fault.getMessage()).contains("00000001.");
            return NAMED_FAULT;
        }
    }
}
