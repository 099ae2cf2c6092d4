package dev.hawser.audit.fault;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.client.Waits;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the cluster orders, and records whether what should follow does so within the patience. */
record Operator(Endpoint endpoint, Diary diary, Duration patience) {
    void order(String command, String arguments) {
        expect(command + " " + arguments, () -> admin(command, arguments) != null);
        Waits.sleep(2000);
        expect("settling after " + command, this::isSettled);
    }

    boolean expect(String what, Supplier<Boolean> isDone) {
        long startNanos = System.nanoTime();
        boolean done = isDone.get();
        while (!done && System.nanoTime() - startNanos < patience.toNanos()) {
            Waits.sleep(300);
            done = isDone.get();
        }
        diary.add(new Event.Probed(Topic.OPERATIONS, what, "done", done ? "done" : "not done in " + patience));
        return done;
    }

    private boolean isSettled() {
        String status = admin("status", "{}");
        return status != null && status.replaceAll("\\s", "").contains("\"settled\":true");
    }

    private @Nullable String admin(String command, String arguments) {
        try (Hawser operator = endpoint.builder().asOperator().connect()) {
            return operator.admin(command, arguments);
        } catch (HawserException e) {
            diary.say(command + " failed: " + e.getMessage());
            return null;
        }
    }
}
