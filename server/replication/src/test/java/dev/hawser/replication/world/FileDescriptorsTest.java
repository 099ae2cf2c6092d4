package dev.hawser.replication.world;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileDescriptorsTest {
    @Test
    void onlyALackOfDescriptorsIsWaitedOut() {
        var reasons =
                new ArrayDeque<>(List.of("Too many open files", "Too many open files in system", "Input/output error"));

        assertThatThrownBy(() -> FileDisk.awaitDescriptor(() -> {
                    throw new FileSystemException("wal", null, reasons.remove());
                }))
                .hasMessageContaining("Input/output error");
    }
}
