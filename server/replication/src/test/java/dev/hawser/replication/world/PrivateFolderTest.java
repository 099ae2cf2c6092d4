package dev.hawser.replication.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFolderTest {
    @Test
    void aNewFolderAndItsFilesArePrivate(@TempDir Path parent) throws IOException {
        Path folder = parent.resolve("data");

        writeIn(folder);

        assertThat(modeOf(folder)).isEqualTo("rwx------");
        assertThat(modeOf(folder.resolve("secret"))).isEqualTo("rw-------");
    }

    @Test
    void aFolderThatOthersCouldReadBecomesPrivate(@TempDir Path folder) throws IOException {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));

        writeIn(folder);

        assertThat(modeOf(folder)).isEqualTo("rwx------");
    }

    @Test
    void aFolderThatUsersShareStaysTheirsAndTheFilesArePrivate(@TempDir Path folder) throws IOException {
        Files.setAttribute(folder, "unix:mode", Integer.parseInt("1777", 8));

        writeIn(folder);

        assertThat(modeOf(folder)).isEqualTo("rwxrwxrwx");
        assertThat(modeOf(folder.resolve("secret"))).isEqualTo("rw-------");
    }

    private static void writeIn(Path folder) throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            disk.open("secret").close();
        }
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
