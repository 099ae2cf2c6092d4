package dev.hawser.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    @Test
    void keepsEveryKindOfEventAndDropsALineCutShortByAKill(@TempDir Path folder) throws IOException {
        Story story = new Story().commit("a", 10, "x=", "x+1").resolve("a", Fate.COMMITTED, 10);
        story.view(10, "x=1").catchUp(0, "x=").deliver(10, "a:x", "x=1").settle("x=1");
        try (var file = HistoryFile.create(folder, "crane")) {
            story.events.forEach(file::record);
        }
        Files.writeString(folder.resolve("crane.history"), "ended p 99 b COMMITTED 12", StandardOpenOption.APPEND);
        List<Event> replayed = new ArrayList<>();

        HistoryFile.replay(folder, replayed::add);

        assertThat(replayed).usingRecursiveComparison().isEqualTo(story.events);
    }

    @Test
    void namesADamagedLine(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("crane.history"), "began p 1 a\nbegan p\n");

        assertThatThrownBy(() -> HistoryFile.replay(folder, event -> {})).hasMessageContaining("Line 2");
    }
}
