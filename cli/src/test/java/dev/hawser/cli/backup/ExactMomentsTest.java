package dev.hawser.cli.backup;

import static dev.hawser.cli.backup.MadeUpFolder.YARD;
import static dev.hawser.cli.backup.MadeUpFolder.caughtUp;
import static dev.hawser.cli.backup.MadeUpFolder.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.cli.backup.RestorePoint.Exactness;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Chronicle.Dating;
import dev.hawser.server.directory.Chronicle.Event;
import dev.hawser.server.directory.IndexDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A moment is restored just as it was, or refused. */
class ExactMomentsTest {
    private static final IndexDefinition INDEX = new IndexDefinition("numbers", "*", "slots", "number", true);
    private static final int LAST_SECOND = 30;

    private final MadeUpFolder folder;

    private record State(int second, List<ListedShare> shares, List<IndexDefinition> indexes) {}

    ExactMomentsTest(@TempDir Path path) throws IOException {
        folder = new MadeUpFolder(path);
        folder.addBase(1, 1, 1);
    }

    @Test
    void aLateStampDoesNotShowThatEarlierOnesHaveAllCome() throws IOException {
        folder.addLog(1, 1, commit(2, 200), commit(3, 3), commit(90, 90));
        assertThatThrownBy(() -> folder.at(100)).hasMessageContaining("reaches only as far as 1970-01-01T00:00:01Z");

        folder.addLog(2, 90, commit(99, 99), commit(101, 101), caughtUp(201));
        assertThatThrownBy(() -> folder.at(100))
                .hasMessageContainingAll("cluster:1999999 ", "cluster:99000000 for every");
        assertThat(folder.at(200).time()).isEqualTo(Micros.ofSeconds(101));
    }

    @Test
    void aTimeOfDayThatHasComeTwiceIsRefusedWithBothItsClusterTimes() throws IOException {
        folder.addLog(1, 1, commit(10, 10), commit(100, 100), caughtUp(101), commit(102, 15), caughtUp(200));

        assertThatThrownBy(() -> folder.at(20)).hasMessageContainingAll("cluster:10000000 ", "cluster:102000000 ");
    }

    @Test
    void soIsOneThatComesAgainWithinAMinute() throws IOException {
        folder.addLog(1, 1, commit(10, 10), commit(45, 45), commit(50, 10), commit(55, 55), caughtUp(200));

        assertThatThrownBy(() -> folder.at(20)).hasMessageContainingAll("cluster:44999999 ", "cluster:50000000 ");
        assertThat(folder.at(46).time()).isEqualTo(Micros.ofSeconds(50));
    }

    @Test
    void withoutAChronicleOnlyTheMomentsBetweenListsThatDifferAreRefused() throws IOException {
        List<ListedShare> both = List.of(YARD, new ListedShare(2, "call", 0));
        folder.addLog(
                1,
                1,
                caughtUp(10),
                caughtUp(20, both, List.of(), Chronicle.NONE),
                caughtUp(30),
                caughtUp(40, List.of(YARD), List.of(INDEX), Chronicle.NONE),
                caughtUp(50, List.of(YARD), List.of(INDEX), Chronicle.NONE),
                caughtUp(60));

        assertThat(restoreExactly(5).shares()).containsExactly("yard");
        assertThatThrownBy(() -> restoreExactly(15)).hasMessageContainingAll("the share 'call'", "--inexact");
        assertThatThrownBy(() -> restoreExactly(25)).hasMessageContaining("the share 'call'");
        assertThatThrownBy(() -> restoreExactly(35)).hasMessageContaining("the index 'numbers'");
        assertThat(restoreExactly(45).indexes()).containsExactly(INDEX);
        assertThatThrownBy(() -> restoreExactly(55)).hasMessageContaining("the index 'numbers'");
        assertThat(folder.restore(folder.at(55), Exactness.COMMITS).indexes()).containsExactly(INDEX);
    }

    @Test
    void aShareThatWasCreatedClosedAndHasBeenEmptiedIsKept() throws IOException {
        var emptied = new ListedShare(2, "emptied", 0);
        var unnoted = new ListedShare(3, "unnoted", 0);
        List<ListedShare> open = List.of(YARD, emptied);
        List<Event> events = List.of(
                new Event(dating(2), true, emptied, null),
                new Event(dating(2), false, emptied, null),
                new Event(dating(3), true, unnoted, null),
                new Event(dating(3), false, unnoted, null));
        folder.addLog(1, 1, caughtUp(10, open, List.of(), Chronicle.NONE));
        folder.at(10).writeTo(folder.files().base(2), "*", Exactness.COMMITS);
        folder.addLog(2, 10, caughtUp(20, open, List.of(), new Chronicle(dating(1), dating(20), events)));

        assertThat(restoreExactly(20).shares()).containsExactly("emptied", "yard");
    }

    /** Each second a share or an index comes or goes, and now and then the backup looks. */
    @ParameterizedTest
    @CsvSource({"1, 100", "2, 100", "3, 100", "4, 3", "5, 3", "6, 3"})
    void aMomentIsExactAndIsRefusedOnlyIfTheChronicleHasForgottenSomething(long seed, int remembered)
            throws IOException {
        var random = new Random(seed);
        List<Integer> forgotten = new ArrayList<>();
        for (State state : logRandomChanges(random, remembered, forgotten)) {
            RestorePoint moment = random.nextBoolean()
                    ? folder.at(state.second)
                    : RestorePoint.find(folder.files(), new TimeOption(null, Micros.ofSeconds(state.second)));
            try {
                Manifest restored = folder.restore(moment, Exactness.SHARES_AND_INDEXES);
                assertThat(restored.ids())
                        .as("%s", moment)
                        .containsExactlyInAnyOrderElementsOf(
                                state.shares.stream().map(ListedShare::id).toList());
                assertThat(restored.indexes()).as("%s", moment).isEqualTo(state.indexes);
            } catch (IllegalStateException refusal) {
                assertThat(forgotten).as(refusal.getMessage()).contains(state.second);
            }
        }
    }

    private List<State> logRandomChanges(Random random, int remembered, List<Integer> forgotten) throws IOException {
        List<ListedShare> shares = new ArrayList<>(List.of(YARD));
        List<IndexDefinition> indexes = List.of();
        List<Event> events = new ArrayList<>();
        List<State> states = new ArrayList<>();
        List<LoggedIncrement> log = new ArrayList<>();
        for (int second = 2, looked = 1; second <= LAST_SECOND; second++) {
            int choice = random.nextInt(shares.size() > 1 ? 3 : 2);
            if (choice == 0) {
                events.add(new Event(dating(second), indexes.isEmpty(), null, INDEX));
                indexes = indexes.isEmpty() ? List.of(INDEX) : List.of();
            } else if (choice == 1) {
                shares.add(new ListedShare(second, "call/" + second, 0));
                events.add(new Event(dating(second), true, shares.get(shares.size() - 1), null));
            } else {
                events.add(new Event(dating(second), false, shares.remove(random.nextInt(1, shares.size())), null));
            }
            states.add(new State(second, List.copyOf(shares), indexes));
            if (second == 2 || second == LAST_SECOND || random.nextInt(4) == 0) {
                for (int unsure = looked + 1; second - looked > remembered && unsure < second; unsure++) {
                    forgotten.add(unsure);
                }
                Dating after = dating(Math.max(looked, second - remembered));
                log.add(caughtUp(
                        second,
                        List.copyOf(shares),
                        indexes,
                        new Chronicle(after, dating(second), events).since(after.time())));
                looked = second;
            }
        }
        folder.addLog(1, 1, log.toArray(LoggedIncrement[]::new));
        return states;
    }

    private Manifest restoreExactly(long timeOfDay) throws IOException {
        return folder.restore(folder.at(timeOfDay), Exactness.SHARES_AND_INDEXES);
    }

    private static Dating dating(long second) {
        return new Dating(Micros.ofSeconds(second), Micros.ofSeconds(second));
    }
}
