import dev.hawser.client.copy.*;
import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import java.lang.management.*;
import java.util.*;

/** Times a change, its fold and a read, in 300 copies of a yard share. Run it with the distribution's jars on the class path. */
public class CopyCost {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    static final Random RANDOM = new Random();

    static Key pick(String collection, int size) {
        return Key.of(collection).plusLong(RANDOM.nextInt(RANDOM.nextBoolean() ? size : size / 10));
    }

    public static void main(String[] arguments) {
        byte[] status = Fields.of("status", new byte[32]);
        byte[] container = Fields.merge(Fields.of("manifest", new byte[200]), status);
        byte[] slot = Fields.of("container", new byte[21]);
        List<Change> all = new ArrayList<>();
        for (int i = 0; i < 7_000; i++) {
            all.add(new Change.Put(Key.of("slots/").plusLong(i), slot));
            if (i < 5_500) all.add(new Change.Put(Key.of("containers/").plusLong(i), container));
        }
        List<Runnable> folds = new ArrayList<>();
        var editors = new ContentsEditor[300];
        var latest = new Contents[editors.length];
        Arrays.setAll(editors, i -> new ContentsEditor(Pages.EMPTY.with(all), i, folds::add));
        long applyNanos = 0, foldNanos = 0, getNanos = 0, rounds = 0, sum = 0;
        for (int round = 0; round < 5_000; round++) {
            var out = new ByteWriter();
            for (int i = 0; i < 3; i++) {
                new Change.Patch(pick("containers/", 5_500), status).write(out);
                new Change.Patch(pick("slots/", 7_000), slot).write(out);
            }
            Key wanted = pick("containers/", 5_500);
            long start = THREADS.getCurrentThreadCpuTime();
            for (int i = 0; i < editors.length; i++) {
                editors[i].apply(out.toSlice());
                latest[i] = editors[i].freeze();
            }
            long applied = THREADS.getCurrentThreadCpuTime();
            folds.forEach(Runnable::run);
            folds.clear();
            long folded = THREADS.getCurrentThreadCpuTime();
            for (Contents contents : latest) sum += contents.get(wanted).length;
            if (round >= 2_000) {
                getNanos += THREADS.getCurrentThreadCpuTime() - folded;
                foldNanos += folded - applied;
                applyNanos += applied - start;
                rounds += editors.length;
            }
        }
        if (sum != 5_000L * editors.length * container.length) throw new AssertionError();
        System.out.printf("ns: apply %d, fold %d, get %d%n", applyNanos / rounds / 6, foldNanos / rounds / 6, getNanos / rounds);
    }
}
