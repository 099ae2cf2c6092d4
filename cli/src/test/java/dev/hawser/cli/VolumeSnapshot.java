package dev.hawser.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts a stopped server's folder back as it was. Links keep the files' times of birth, by which a server would notice a copy. */
final class VolumeSnapshot {
    private final Path data;
    private final Map<Path, Path> links = new HashMap<>();
    private final Map<Path, byte[]> contents = new HashMap<>();

    VolumeSnapshot(Path data) throws IOException {
        this.data = data;
        Path kept = Files.createDirectory(data.resolveSibling("snapshot"));
        for (Path file : files()) {
            links.put(file, Files.createLink(kept.resolve("file-" + links.size()), file));
            contents.put(file, Files.readAllBytes(file));
        }
    }

    void rollBack() throws IOException {
        for (Path file : files()) {
            Files.delete(file);
        }
        for (Map.Entry<Path, Path> link : links.entrySet()) {
            Files.write(Files.move(link.getValue(), link.getKey()), contents.get(link.getKey()));
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.walk(data)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
