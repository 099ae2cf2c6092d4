package dev.hawser.audit.record;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes one process's events, a line each. Nothing is buffered, so killing the process loses none. */
public final class Recorder implements AutoCloseable {
    private static final String SUFFIX = ".events";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Map<String, Class<?>> TYPES = Arrays.stream(Event.class.getPermittedSubclasses())
            .collect(Collectors.toMap(Class::getSimpleName, type -> type));

    private final OutputStream file;

    public Recorder(Path folder, String process) throws IOException {
        file = new FileOutputStream(folder.resolve(process + SUFFIX).toFile(), true);
    }

    public void add(Event event) {
        try {
            String line = event.getClass().getSimpleName() + ' ' + JSON.writeValueAsString(event) + '\n';
            synchronized (this) {
                file.write(line.getBytes(StandardCharsets.UTF_8));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the events of all processes, each process's in their order. */
    public static List<Event> readAll(Path folder) throws IOException {
        List<Event> events = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path path :
                    files.filter(p -> p.toString().endsWith(SUFFIX)).sorted().toList()) {
                read(path, events);
            }
        }
        return events;
    }

    private static void read(Path path, List<Event> events) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(path)) {
            String line = reader.readLine();
            while (line != null) {
                String next = reader.readLine();
                try {
                    int space = Math.max(0, line.indexOf(' '));
                    Class<?> type = TYPES.getOrDefault(line.substring(0, space), Event.class);
                    events.add((Event) JSON.readValue(line.substring(space), type));
                } catch (IOException e) {
                    // A kill can cut the last line short. Its writer then never acted on it.
                    if (next != null) {
                        throw e;
                    }
                }
                line = next;
            }
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
