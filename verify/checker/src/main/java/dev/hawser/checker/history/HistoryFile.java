package dev.hawser.checker.history;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * One process's part of a history, as a text file with an event to a line. A history is a folder of these.
 *
 * <p>Each event is handed to the operating system before {@link #record} returns, so it survives the killing of the
 * process. A last line that the kill cut short is ignored: the process never acted on it. Any thread may record.
 */
public final class HistoryFile implements Recorder, Closeable {
    private static final String SUFFIX = ".history";

    private final OutputStream out;

    private HistoryFile(OutputStream out) {
        this.out = out;
    }

    /** Starts the file of a process, whose name no earlier process had. */
    public static HistoryFile create(Path folder, String process) throws IOException {
        Path file = Files.createFile(Files.createDirectories(folder).resolve(process + SUFFIX));
        // Unlike a channel, this stream is not closed by an interrupt of the recording thread.
        return new HistoryFile(new FileOutputStream(file.toFile()));
    }

    /** Gives the recorder the events of every file in the folder. */
    public static void replay(Path folder, Recorder recorder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                if (file.toString().endsWith(SUFFIX)) {
                    replayFile(file, recorder);
                }
            }
        }
    }

    @Override
    public void record(Event event) {
        byte[] line = LineWriter.format(event).getBytes(StandardCharsets.US_ASCII);
        try {
            synchronized (out) {
                out.write(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    private static void replayFile(Path file, Recorder recorder) throws IOException {
        boolean lastLineIsWhole = endsWithNewline(file);
        try (BufferedReader lines = Files.newBufferedReader(file, StandardCharsets.US_ASCII)) {
            String line = lines.readLine();
            for (long number = 1; line != null; number++) {
                String next = lines.readLine();
                if (next != null || lastLineIsWhole) {
                    recorder.record(parse(line, file, number));
                }
                line = next;
            }
        }
    }

    private static Event parse(String line, Path file, long number) throws IOException {
        try {
            return LineReader.parse(line);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("Line " + number + " of " + file + " is damaged", e);
        }
    }

    private static boolean endsWithNewline(Path file) throws IOException {
        try (var bytes = new RandomAccessFile(file.toFile(), "r")) {
            bytes.seek(Math.max(0, bytes.length() - 1));
            return bytes.read() == '\n';
        }
    }
}
