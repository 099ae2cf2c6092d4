package dev.hawser.web;

import dev.hawser.demo.DemoCommand;
import java.io.IOException;
import java.io.OutputStream;
import picocli.CommandLine;

/** Runs {@code hawser demo} with the given arguments until its input ends, so that it cannot outlive a test. */
public final class DemoFixture {
    private DemoFixture() {}

    public static void main(String[] args) throws IOException {
        new Thread(() -> System.exit(new CommandLine(new DemoCommand()).execute(args))).start();
        System.in.transferTo(OutputStream.nullOutputStream());
        System.exit(0);
    }
}
