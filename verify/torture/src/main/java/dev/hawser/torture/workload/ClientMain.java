package dev.hawser.torture.workload;

import dev.hawser.Hawser;
import dev.hawser.checker.history.HistoryFile;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/** A client process. It works until its input ends, and writes {@link Notice}s to its output. */
public final class ClientMain {
    /** It may be started in the middle of any fault. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofHours(1);

    private ClientMain() {}

    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> Notice.fail(failure));
        Assignment assignment = Assignment.parse(arguments);
        String name = assignment.processName();
        HistoryFile history = HistoryFile.create(assignment.history(), name);
        Hawser hawser = Hawser.builder(assignment.addresses())
                .onlyGivenAddresses()
                .connectTimeout(CONNECT_TIMEOUT)
                .connect();
        var workload = new Workload(new Witness(name, hawser, history), assignment);
        workload.start();
        System.in.transferTo(OutputStream.nullOutputStream());
        workload.finish();
        System.exit(0);
    }
}
