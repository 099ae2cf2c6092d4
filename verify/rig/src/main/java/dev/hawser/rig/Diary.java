package dev.hawser.rig;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;

/**
 * Tells what happens, and keeps it beside the history, together with the violations that a history cannot show, such as a
 * slow recovery. Any thread may call it.
 */
public final class Diary {
    private static final String NOTES = "diary.txt";
    private static final String VIOLATIONS = "violations.txt";

    private final Path folder;
    private final PrintWriter out;
    private volatile boolean violated;

    public Diary(Path folder, PrintWriter out) {
        this.folder = folder;
        this.out = out;
    }

    public static List<String> violationsIn(Path folder) throws IOException {
        Path file = folder.resolve(VIOLATIONS);
        return Files.exists(file) ? Files.readAllLines(file) : List.of();
    }

    public static String seconds(Duration time) {
        return String.format(Locale.ROOT, "%.1f s", time.toMillis() / 1e3);
    }

    /** Notes something, with the time of day that servers' logs have and the monotonic time that the history has. */
    @SuppressWarnings("JavaTimeDefaultTimeZone")
    public synchronized void note(String text) {
        String line = "%1$tT.%1$tL  %2$s".formatted(LocalTime.now(), text);
        out.println(line);
        out.flush();
        append(NOTES, System.nanoTime() + " " + line);
    }

    public synchronized void violation(String text) {
        violated = true;
        note("VIOLATION: " + text);
        append(VIOLATIONS, text.replace('\n', ' '));
    }

    public boolean hasViolation() {
        return violated;
    }

    private void append(String file, String line) {
        try {
            Files.writeString(folder.resolve(file), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
