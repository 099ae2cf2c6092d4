import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.store.state.Applier;
import dev.hawser.server.store.state.Batch;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.GroupState;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times what a group's thread spends on costly commits. Run it as a source file, with a distribution's lib/* on the class path. */
public class RangeCosts {
    static final int OBJECTS = 1_000_000;
    static final GroupState STATE = new GroupState(0);
    static final Random RANDOM = new Random(1);
    static long births;

    public static void main(String[] args) {
        for (int from = 0; from < OBJECTS; from += 10_000) {
            int first = from;
            apply(List.of(validate(1, STATE.last(), List.of(), many(10_000, i -> put(first + i)))));
        }
        for (int round = 0; round < 6; round++) {
            time("500,000 small commits", () -> smallCommits(500_000));
        }
        long snapshot = STATE.last();
        apply(List.of(validate(1, snapshot, List.of(), List.of(put(2 * OBJECTS)))));
        List<Span> wide = many(1_000, i -> range(i, OBJECTS - i));
        time("1,000 reads of nearly all", () -> apply(List.of(validate(1, snapshot, wide, List.of(put(3 * OBJECTS))))));

        List<Span> narrow = many(30_000, i -> range(OBJECTS + 2 * i, OBJECTS + 2 * i + 1));
        time("prepare 30,000 ranges", () -> apply(List.of(validate(2, snapshot, narrow, List.of(put(4 * OBJECTS))))));
        time("30,000 ranges beside those", () -> apply(List.of(validate(1, snapshot, narrow, List.of(put(5 * OBJECTS))))));
        time("2,000 small commits beside those", () -> smallCommits(2_000));

        List<Write> adds = many(20_000, i -> new Change.Add(key(6 * OBJECTS), 1));
        apply(List.of(validate(2, snapshot, List.of(), adds.subList(0, 1))));
        time("20,000 adds beside a prepared one", () -> apply(List.of(validate(1, snapshot, List.of(), adds))));
    }

    static void smallCommits(int count) {
        for (int done = 0; done < count; done += 100) {
            apply(many(100, i -> {
                int number = RANDOM.nextInt(OBJECTS);
                return validate(1, STATE.last(), List.of(key(number)), List.of(put(number)));
            }));
        }
    }

    static Command validate(int groups, long snapshot, List<Span> reads, List<Write> writes) {
        var id = new TxId(0, 1, ++births);
        var attempt = new Attempt(id, 1, births, snapshot, 0, List.of(new Part(1, reads, List.of(), writes)));
        return new Command.Validate(many(groups, i -> i + 1), attempt, false);
    }

    static void apply(List<Command> commands) {
        Applier.apply(STATE, STATE.index() + 1, new Batch(STATE.last() + 1_000, 0, commands));
    }

    static void time(String what, Runnable work) {
        long start = System.nanoTime();
        work.run();
        System.out.printf("%-36s %,8d ms%n", what, (System.nanoTime() - start) / 1_000_000);
    }

    static <T> List<T> many(int count, IntFunction<T> make) {
        return IntStream.range(0, count).mapToObj(make).toList();
    }

    static Write put(int number) {
        return new Change.Put(key(number), Counter.holding(number));
    }

    static Span range(int from, int to) {
        return new KeyRange(key(from), key(to));
    }

    static Key key(int number) {
        return Key.EMPTY.plusLong(number);
    }
}
