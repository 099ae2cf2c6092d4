package dev.hawser.torture.workload;

import java.nio.file.Path;
import java.util.List;

/**
 * What a client process is told on its command line.
 *
 * @param number tells it from all the run's other processes, dead ones included
 * @param rate how many transactions it starts each second
 */
public record Assignment(int number, String addresses, Path history, Lists lists, long seed, int rate) {
    static Assignment parse(String[] arguments) {
        return new Assignment(
                Integer.parseInt(arguments[0]),
                arguments[1],
                Path.of(arguments[2]),
                new Lists(arguments[3]),
                Long.parseLong(arguments[4]),
                Integer.parseInt(arguments[5]));
    }

    public List<String> toArguments() {
        return List.of("" + number, addresses, history.toString(), lists.run(), "" + seed, "" + rate);
    }

    public String processName() {
        return "client" + number;
    }
}
