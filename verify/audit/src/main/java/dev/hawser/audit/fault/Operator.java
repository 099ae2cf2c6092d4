package dev.hawser.audit.fault;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.client.Waits;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the cluster orders, and records whether what should follow does so within the patience. */
record Operator(Endpoint endpoint, Zones zones, Diary diary, Duration patience) {
    private static final ObjectMapper JSON = new ObjectMapper();

    void order(String command, String arguments) {
        expect(command + " " + arguments, () -> admin(command, arguments) != null);
        long orderedNanos = System.nanoTime();
        while (System.nanoTime() - orderedNanos < Duration.ofSeconds(2).toNanos()) {
            inspect();
            Waits.sleep(300);
        }
        expect("settling after " + command, () -> inspect().path("settled").asBoolean());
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

    /** Returns the status, which is empty if none came, and records where it puts the replicas. */
    JsonNode inspect() {
        try {
            JsonNode status = JSON.readTree(Objects.requireNonNullElse(admin("status", "{}"), "{}"));
            zones.check(status);
            return status;
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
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
