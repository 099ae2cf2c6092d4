package dev.hawser.bench;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Reads a length of time as whole seconds. */
final class SecondsConverter implements CommandLine.ITypeConverter<Integer> {
    private static final Pattern TIME = Pattern.compile("(\\d{1,5})([smh]?)");

    @Override
    public Integer convert(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a time such as 30s or 5m");
        }
        int unitSeconds = switch (time.group(2)) {
            case "h" -> 3_600;
            case "m" -> 60;
            default -> 1;
        };
        return Integer.parseInt(time.group(1)) * unitSeconds;
    }
}
