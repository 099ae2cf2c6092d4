package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Changes;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays the cases that TypeScript's watchers play too. */
class WatcherCasesTest extends ClientStory {
    private final Deque<Runnable> watcherThread = new ArrayDeque<>();
    private final List<String> heard = new ArrayList<>();
    private long time = 100;

    static Stream<List<String>> cases() throws IOException {
        return Stream.of(Files.readString(Path.of("../watcher-cases.txt")).split("\ncase "))
                .skip(1)
                .map(text -> text.strip().lines().toList());
    }

    @ParameterizedTest
    @MethodSource("cases")
    void aWatcherHears(List<String> lines) {
        lines.subList(1, lines.size() - 1).forEach(line -> play(List.of(line.split(" "))));
        runWatcher();

        assertThat("hears " + String.join(" ", heard)).isEqualTo(lines.get(lines.size() - 1));
    }

    private void play(List<String> words) {
        int share = words.contains("yard") ? YARD : BERTH;
        Change[] puts = words.stream().skip(2).map(key -> put(key, "full")).toArray(Change[]::new);
        switch (words.get(0)) {
            case "watch" -> client.watch(watcherThread::add, (snapshot, changes) -> hear(changes));
            case "put" -> gateway.send(entry(share, ++time, foreign(time), puts), end(time));
            case "copy" -> gateway.send(section(share, Section.Kind.FRESH_COPY, puts), end(++time));
            case "delete" ->
                gateway.send(new ToProcess.Deleted(
                        List.of(share), words.contains("unseen") ? 0 : time + (words.contains("ahead") ? 1 : 0)));
            case "close" -> (share == YARD ? yard : berth).close();
            case "run" -> runWatcher();
            case "forget" -> {
                runWatcher();
                heard.clear();
            }
            default -> throw new IllegalArgumentException(words.toString());
        }
        loop.settle();
    }

    private void hear(Changes changes) {
        String mark = changes.isCatchUp() ? "!" : "";
        for (String share : List.of("yard", "berth")) {
            Raw.changedKeys(changes, new ShareIdentity(share, 0), KeyRange.ALL)
                    .forEach(key -> heard.add(mark + share + "/" + key));
        }
        changes.deletedShares().forEach(share -> heard.add(mark + "deleted:" + share));
    }

    private void runWatcher() {
        while (!watcherThread.isEmpty()) {
            watcherThread.remove().run();
        }
    }
}
