package dev.hawser.cli.common;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.io.SyncFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The process's output, in UTF-8. Unlike {@code System.out}, it does not hide a closed pipe or a full disk. */
public final class StandardOutput extends PrintWriter {
    public StandardOutput() {
        super(
                new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16),
                true,
                StandardCharsets.UTF_8);
    }

    /** Nobody knows what becomes of lines that go anywhere else. */
    public boolean isFile() {
        return Files.isRegularFile(Path.of("/dev/stdout"));
    }

    /** Puts what has been written to a file on its disk. A failure shows in {@link #checkError}. */
    public void sync() {
        flush();
        try {
            FileDescriptor.out.sync();
        } catch (SyncFailedException failed) {
            setError();
        }
    }
}
