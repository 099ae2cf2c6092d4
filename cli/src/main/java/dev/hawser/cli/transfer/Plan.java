package dev.hawser.cli.transfer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine;

/** How a file of rows or records is read, as the options that say so. It is printed in the form that {@code --plan} reads back. */
final class Plan {
    private final StringBuilder text = new StringBuilder();

    /** Reads a plan that has been saved, and perhaps corrected. */
    static CsvOptions read(Path path) {
        if (!Files.isReadable(path) || Files.isDirectory(path)) {
            throw new IllegalArgumentException("Cannot read the plan " + path + ".");
        }
        var options = new CsvOptions();
        try {
            new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs("@" + path.toAbsolutePath());
        } catch (CommandLine.ParameterException bad) {
            throw new IllegalArgumentException("The plan %s has a mistake. %s".formatted(path, bad.getMessage()), bad);
        }
        return options;
    }

    Plan note(String sentence) {
        text.append("# ").append(sentence.replaceAll("\\R", " ")).append('\n');
        return this;
    }

    Plan flag(String name) {
        text.append(name).append('\n');
        return this;
    }

    Plan option(String name, Object value) {
        String plain = value instanceof Enum<?> word ? word.name().toLowerCase(Locale.ROOT) : value.toString();
        return flag(name + " " + quoted(plain));
    }

    private static String quoted(String value) {
        if (value.matches("[\\w./=-]+")) {
            return value;
        }
        return value.matches("[^'\\\\\\r\\n]*")
                ? "'" + value + "'"
                : '"'
                        + value.replace("\\", "\\\\")
                                .replace("\"", "\\\"")
                                .replace("\n", "\\n")
                                .replace("\r", "\\r")
                        + '"';
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
