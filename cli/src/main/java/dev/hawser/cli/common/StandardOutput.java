package dev.hawser.cli.common;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The process's output, in UTF-8. Unlike {@code System.out}, it does not hide a closed pipe or a full disk. */
public final class StandardOutput extends PrintWriter {
    private static final Path PATH = Path.of("/dev/stdout");

    public StandardOutput() {
        super(
                new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16),
                true,
                StandardCharsets.UTF_8);
    }

    /** Nobody knows what becomes of lines that go anywhere else. */
    public boolean isFile() {
        return Files.isRegularFile(PATH);
    }

    /** Ends the file's last line, if a full disk or a kill has cut that short. */
    public void beginOnAFreshLine() {
        try (var file = new RandomAccessFile(PATH.toFile(), "r")) {
            file.seek(Math.max(0, file.length() - 1));
            if (file.length() > 0 && file.read() != '\n') {
                println();
            }
        } catch (IOException unreadable) {
            println();
        }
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
