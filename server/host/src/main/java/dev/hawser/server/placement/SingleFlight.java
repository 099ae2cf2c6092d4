package dev.hawser.server.placement;

import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import java.util.function.Consumer;

/** Something that is asked of the directory again and again, but never twice at once. A failure waits for the next time. */
public final class SingleFlight {
    private boolean running;

    /** Sends the request unless the last is unanswered, and passes on its answer. It is used on one loop. */
    public void run(Consumer<Answer<Directory>> request, Consumer<Directory> onAnswer) {
        if (!running) {
            running = true;
            request.accept(Answer.of(
                    directory -> {
                        running = false;
                        onAnswer.accept(directory);
                    },
                    problem -> running = false));
        }
    }

    public void run(Consumer<Answer<Directory>> request) {
        run(request, directory -> {});
    }
}
