package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ChildJvmTest {
    @Test
    void aChildOutlivesTheThreadThatStartedItButNotItsKilledParent() throws Exception {
        var started = new CompletableFuture<Process>();
        var starter = new Thread(
                () -> started.complete(ChildJvm.of(Parent.class, "with child").start()));
        starter.start();
        starter.join();
        Process parent = started.join();
        BufferedReader output = parent.inputReader(StandardCharsets.UTF_8);
        ProcessHandle child =
                ProcessHandle.of(Long.parseLong(output.readLine())).orElseThrow();
        assertThat(child.info().command()).isPresent();

        parent.destroyForcibly();

        // An orphan that has ended may never be reaped, but it no longer has a command.
        while (child.info().command().isPresent()) {
            Thread.sleep(50);
        }
    }

    static final class Parent {
        private Parent() {}

        public static void main(String[] arguments) throws Exception {
            System.out.println(
                    arguments.length == 0
                            ? ProcessHandle.current().pid()
                            : ChildJvm.of(Parent.class)
                                    .start()
                                    .inputReader(StandardCharsets.UTF_8)
                                    .readLine());
            Thread.currentThread().join();
        }
    }
}
