package dev.hawser.server.directory.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Releases;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryFileTest {
    private static final Directory DIRECTORY =
            Directory.founded(new Founding(7, List.of(new Member(1, "port-1:7400", true, true, "east")), 1, 2));

    @Test
    void aSaveNeverOverwritesTheCopyBeforeItSoNoCrashCanMixThem(@TempDir Path folder) throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            var file = new DirectoryFile(disk);
            file.save(DIRECTORY);
            Path sameFile = Files.createLink(folder.resolve("link"), folder.resolve("directory.a"));
            byte[] before = Files.readAllBytes(sameFile);

            file.save(Directory.founded(new Founding(8, List.of(new Member(1, "port-2:7400", true, true, "")), 1, 2)));

            assertThat(sameFile).hasBinaryContent(before);
            assertThat(Files.readAllBytes(folder.resolve("directory.a"))).isNotEqualTo(before);
        }
    }

    @Test
    void aChangeAmongManySharesWritesLittleAndEveryVersionIsReadBack(@TempDir Path folder) throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            var file = new DirectoryFile(disk);
            DirectoryState state = withShares(DIRECTORY, 5_000);
            file.save(state.directory());
            int wholeSaves = 0;

            for (int id = 1; id <= 200; id += 2) {
                byte[] before = Files.readAllBytes(folder.resolve("directory.a"));
                state = new Command.FinishDelete(id).applyTo(new Command.BeginDelete(id).applyTo(state));
                state = new Command.CreateShares(List.of("call/" + id), List.of()).applyTo(state);
                file.save(state.directory());

                wholeSaves += Arrays.equals(before, Files.readAllBytes(folder.resolve("directory.a"))) ? 0 : 1;
                assertHolds(disk, state.directory());
            }
            assertThat(wholeSaves).isEqualTo(1);
        }
    }

    @Test
    void damagedOrOutdatedChangesNeverTakeTheDirectoryBack(@TempDir Path folder) throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            var file = new DirectoryFile(disk);
            file.save(withShares(DIRECTORY, 100).directory());
            Directory next =
                    withShares(withShares(DIRECTORY, 100).directory(), 101).directory();
            file.save(next);
            byte[] changes = Files.readAllBytes(folder.resolve("directory.a-changes"));

            Files.write(folder.resolve("directory.a-changes"), Arrays.copyOf(changes, changes.length - 1));
            assertHolds(disk, next);
            Files.write(folder.resolve("directory.b-changes"), new byte[0]);
            assertThat(file.load()).isNull();

            Directory last = withShares(next, 102).directory();
            new DirectoryFile(disk).save(last);
            assertHolds(disk, last);
            Files.write(folder.resolve("directory.a-changes"), changes);
            Files.write(folder.resolve("directory.b-changes"), changes);
            assertHolds(disk, last);
        }
    }

    @Test
    void whileTheReleaseBeforeMayOpenTheFolderEverySaveIsWhole(@TempDir Path folder) throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            var file = new DirectoryFile(disk);
            Directory old = withShares(DIRECTORY.with(new Releases(10, List.of(), 0)), 100)
                    .directory();

            file.save(old);
            file.save(withShares(old, 101).directory());

            assertThat(disk.list()).noneMatch(name -> name.endsWith("changes"));
        }
    }

    private static DirectoryState withShares(Directory directory, int count) {
        List<String> names =
                IntStream.range(0, count).mapToObj(number -> "yard/" + number).toList();
        return new Command.CreateShares(names, List.of()).applyTo(new DirectoryState(directory, 0));
    }

    private static void assertHolds(FileDisk disk, Directory expected) throws IOException {
        Directory loaded = Objects.requireNonNull(new DirectoryFile(disk).load());
        assertThat(loaded.encodeUpdate(0).array())
                .isEqualTo(expected.encodeUpdate(0).array());
    }

    @Test
    void anyDamageToOneFileIsNoticedAndTheOtherIsUsed(@TempDir Path folder) throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            var file = new DirectoryFile(disk);
            file.save(DIRECTORY);
            byte[] whole = Files.readAllBytes(folder.resolve("directory.a"));

            for (int at = 0; at < whole.length; at++) {
                byte[] changed = whole.clone();
                changed[at] ^= 0x40;
                Files.write(folder.resolve("directory.a"), changed);
                Files.write(folder.resolve("directory.b"), whole);
                assertThat(file.load()).isEqualTo(DIRECTORY);

                Files.write(folder.resolve("directory.b"), Arrays.copyOf(whole, at));
                assertThat(file.load()).isNull();
                assertThat(file.exists()).isTrue();
            }
        }
    }
}
