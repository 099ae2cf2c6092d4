package dev.hawser.bench.driver;

import dev.hawser.bench.measure.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/** Reads an {@link Assignment} and then {@link Step}s from its parent, a line each, and answers each step with a line. */
public final class DriverMain {
    /** Tells answers from whatever else the JVM prints. */
    public static final String ANSWER = "answer ";

    private DriverMain() {}

    public static void main(String[] arguments) {
        int status = 1;
        try (var parent = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            var driver = new Driver(Json.read(parent.readLine(), Assignment.class));
            for (String line = parent.readLine(); line != null; line = parent.readLine()) {
                System.out.println(ANSWER + Json.write(driver.take(Json.read(line, Step.class))));
            }
            status = 0;
        } catch (IOException | RuntimeException failure) {
            failure.printStackTrace(System.err);
        } finally {
            System.exit(status);
        }
    }
}
