package dev.hawser.server.directory.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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
