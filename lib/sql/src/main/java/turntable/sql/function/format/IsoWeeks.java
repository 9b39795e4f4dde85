package turntable.sql.function.format;

/**
 * ISO weeks from a year, month and day that need not be a date: PostgreSQL numbers an interval's
 * fields as it would a day's.
 */
record IsoWeeks(int year, int month, int day) {
  /** Counts years from March of 4801 BC, so that a leap day comes last. */
  int julianDay() {
    int years = year + (month > 2 ? 4800 : 4799);
    int months = month + (month > 2 ? 1 : 13);
    return years * 365 + years / 4 - years / 100 + years / 400 + months * 7834 / 256 + day - 32_167;
  }

  int weekYear() {
    int weekYear = julianDay() < firstMonday(year) ? year - 1 : year;
    return weekIn(weekYear) >= 52 && julianDay() >= firstMonday(year + 1) ? year + 1 : weekYear;
  }

  int week() {
    return weekIn(weekYear());
  }

  int dayOfWeekYear() {
    return julianDay() - firstMonday(weekYear()) + 1;
  }

  private int weekIn(int weekYear) {
    return (julianDay() - firstMonday(weekYear)) / 7 + 1;
  }

  /** The first week is the one with the fourth of January. Julian day 0 was a Monday. */
  private static int firstMonday(int year) {
    int fourth = new IsoWeeks(year, 1, 4).julianDay();
    return fourth - Math.floorMod(fourth, 7);
  }
}
