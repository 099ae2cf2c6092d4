package dev.hawser.simulation.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Which hosts can reach which, and how well. */
public final class Network {
    final Timeline timeline;
    final Dice dice;
    private final List<Cut> cuts = new ArrayList<>();
    private Weather weather;

    /** Loses whatever the first hosts send to the second, and nothing the other way. */
    private record Cut(Predicate<String> from, Predicate<String> to) {}

    public Network(Timeline timeline, Dice dice, Weather weather) {
        this.timeline = timeline;
        this.dice = dice;
        this.weather = weather;
    }

    public Weather weather() {
        return weather;
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /** Cuts one direction. Running the result mends it. */
    public Runnable cut(Predicate<String> from, Predicate<String> to) {
        var cut = new Cut(from, to);
        cuts.add(cut);
        return () -> cuts.remove(cut);
    }

    /** Cuts both directions between two sides. Running the result mends it. */
    public Runnable partition(Predicate<String> side, Predicate<String> otherSide) {
        Runnable mendThere = cut(side, otherSide);
        Runnable mendBack = cut(otherSide, side);
        return () -> {
            mendThere.run();
            mendBack.run();
        };
    }

    /** Cuts between two sides as the direction says. Running the result mends it. */
    public Runnable sever(Predicate<String> side, Predicate<String> otherSide, Direction direction) {
        return switch (direction) {
            case BOTH_WAYS -> partition(side, otherSide);
            case OUTWARDS -> cut(side, otherSide);
            case INWARDS -> cut(otherSide, side);
        };
    }

    boolean reaches(String from, String to) {
        for (Cut cut : cuts) {
            if (cut.from().test(from) && cut.to().test(to) && !from.equals(to)) {
                return false;
            }
        }
        return true;
    }
}
