package turntable.cli.backup;

import java.time.Instant;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogImage;
import turntable.control.backup.Archive;
import turntable.control.backup.Recovery;
import turntable.control.backup.SideBySide;
import turntable.proxy.settings.PastTime;
import turntable.sql.SqlException;

/** One moment of a continuous backup. It makes one cluster, while the archive is open. */
public final class PointInTime extends Restorable {
  private final Recovery.Moment moment;
  private final BackupInfo info;

  /** The time is written as for {@code turntable.as_of}. Without one, it is the last. */
  public PointInTime(Archive archive, @Nullable String time) {
    Instant wanted = time == null ? null : parse(time);
    moment = new Recovery(archive).at(wanted);
    info =
        new BackupInfo(
            BackupInfo.FORMAT,
            moment.catalog().position(),
            moment.time().toString(),
            moment.database(),
            moment.administrator(),
            moment.catalog().tables().size(),
            moment.objects().size());
  }

  private static Instant parse(String time) {
    String expected = "--at needs a time such as '2030-01-31 14:05:00+01', and not \"" + time + '"';
    if (time.isEmpty()) {
      throw new IllegalArgumentException(expected);
    }
    try {
      return Instant.parse(PastTime.canonical(time, ZoneOffset.UTC));
    } catch (SqlException e) {
      throw new IllegalArgumentException(expected, e);
    }
  }

  @Override
  public BackupInfo info() {
    return info;
  }

  @Override
  CatalogImage catalog() {
    return moment.catalog();
  }

  @Override
  String identity() {
    return "continuous backup " + moment.recoveries() + " at " + info.position();
  }

  @Override
  void copyObjects(Destination destination) {
    SideBySide.forEach(
        moment.objects(), name -> destination.put(name, moment.contents().apply(name)));
  }
}
