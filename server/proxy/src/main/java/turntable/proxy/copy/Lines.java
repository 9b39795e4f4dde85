package turntable.proxy.copy;

import java.util.stream.IntStream;

/** Cuts text or CSV into records. The first record's line ending is the one that all must have. */
final class Lines {
  private enum Ending {
    UNKNOWN,
    LF,
    CR,
    CRLF
  }

  private final Input input;
  private final boolean csv;
  private final int quote;

  /** -1 if it is the quote, as a doubled quote needs no care here. */
  private final int escape;

  private final boolean[] special = new boolean[1 << Byte.SIZE];
  private Ending ending = Ending.UNKNOWN;
  private boolean finished;
  private int length;
  private int consumed;
  private long number;

  Lines(Input input, CopyOptions options) {
    this.input = input;
    this.csv = options.csv();
    this.quote = csv ? options.quote() : -1;
    this.escape = !csv ? '\\' : options.escape() == options.quote() ? -1 : options.escape();
    IntStream.of('\n', '\r', '\\', quote, escape)
        .filter(each -> each >= 0)
        .forEach(each -> special[each] = true);
  }

  /** The line being read, counted from one. Line breaks inside quotes count too. */
  long number() {
    return number;
  }

  /** The current record's bytes, which start at the input's start. */
  int length() {
    return length;
  }

  boolean advance() {
    input.start += consumed;
    consumed = 0;
    if (finished) {
      return false;
    }
    number++;
    boolean quoted = false;
    for (int i = 0; ; i++) {
      i = skipPlain(i);
      int next = input.at(i);
      if (next < 0) {
        return finish(i);
      }
      if (next == '\\' && (!csv || i == 0) && input.at(i + 1) == '.' && endsData(i + 2)) {
        return finish(i);
      }
      if (next == escape && (!csv || quoted) && escapes(input.at(i + 1))) {
        i++;
      } else if (next == quote) {
        quoted = !quoted;
      } else if (next == '\n' || next == '\r') {
        if (!quoted) {
          length = i;
          consumed = i + endingLength(next, i);
          return true;
        }
        number += next == (ending == Ending.LF ? '\n' : '\r') ? 1 : 0;
      }
    }
  }

  /** Passes the bytes at hand that cannot end a record or a quote. */
  private int skipPlain(int offset) {
    byte[] bytes = input.bytes;
    int at = input.start + offset;
    while (at < input.end && !special[bytes[at] & 0xff]) {
      at++;
    }
    return at - input.start;
  }

  private boolean escapes(int next) {
    return csv ? next == quote || next == escape : next >= 0;
  }

  private boolean finish(int remaining) {
    finished = true;
    length = remaining;
    return remaining > 0;
  }

  /** Whether a line ending follows a backslash and a dot. In CSV they are otherwise plain data. */
  private boolean endsData(int at) {
    int first = input.at(at);
    boolean ends =
        switch (ending) {
          case UNKNOWN -> first == '\n' || first == '\r';
          case LF -> first == '\n';
          case CR -> first == '\r';
          case CRLF -> first == '\r' && input.at(at + 1) == '\n';
        };
    boolean otherEnding = !ends && (first == '\n' || first == '\r');
    if (otherEnding && !(csv && ending == Ending.CRLF)) {
      throw Input.badFormat("end-of-copy marker does not match previous newline style");
    }
    if (!ends && !csv) {
      throw Input.badFormat("end-of-copy marker corrupt");
    }
    return ends;
  }

  private int endingLength(int first, int at) {
    Ending found =
        first == '\n'
            ? Ending.LF
            : ending != Ending.CR && input.at(at + 1) == '\n' ? Ending.CRLF : Ending.CR;
    if (ending != Ending.UNKNOWN && found != ending) {
      String what = first == '\n' ? "newline" : "carriage return";
      throw Input.badFormat((csv ? "unquoted " : "literal ") + what + " found in data")
          .with(
              'H',
              csv
                  ? "Use quoted CSV field to represent " + what + "."
                  : "Use \"\\" + (first == '\n' ? 'n' : 'r') + "\" to represent " + what + ".");
    }
    ending = found;
    return found == Ending.CRLF ? 2 : 1;
  }
}
