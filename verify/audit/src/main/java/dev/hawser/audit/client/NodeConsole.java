package dev.hawser.audit.client;

import dev.hawser.rig.ClientProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Starts {@code console.mjs}, which does a {@link Console}'s work with the TypeScript library. */
public final class NodeConsole {
    private static final String SCRIPT = "console.mjs";

    private NodeConsole() {}

    /** {@code library} is the folder of the npm package, which must have been built. */
    public static ClientProcess start(
            Path library, String name, Endpoint endpoint, Path folder, long seed, boolean rush) {
        Path script = folder.resolve(SCRIPT);
        List<String> command = new ArrayList<>(List.of(
                "node",
                "--max-old-space-size=192",
                script.toString(),
                library.toAbsolutePath().toString(),
                name,
                folder.toString(),
                String.valueOf(seed),
                String.valueOf(rush),
                Objects.toString(endpoint.hostsFile(), "")));
        command.addAll(endpoint.toArguments());
        try (InputStream source = NodeConsole.class.getResourceAsStream(SCRIPT)) {
            if (!Files.exists(script)) {
                Files.copy(source, script);
            }
            return new ClientProcess(new ProcessBuilder(command)
                    .redirectError(
                            Redirect.appendTo(folder.resolve(name + ".log").toFile()))
                    .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
