package shardproof.format.csv;

import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.job.CsvDialect;

/**
 * Recognises the text format of PostgreSQL's COPY and MySQL's OUTFILE. It parses as CSV with tabs, but its escapes would then
 * pass for data. That format quotes nothing, and each of its backslashes begins an escape, so one field that needs
 * its quotes, or any other backslash, shows that a file is CSV.
 */
final class TextFormatSigns {
    private static final String ESCAPED = "\\bfnrtv0";

    private boolean mayBeText;
    private long firstEscapeLine;

    TextFormatSigns(CsvDialect dialect) {
        mayBeText = dialect.delimiter().equals("\t")
                && (!dialect.header() || dialect.nullText().equals("\\N"));
    }

    /** Must see a batch before its fields are overwritten. */
    void see(RecordBuffer records) {
        for (int row = 0; mayBeText && row < records.size(); row++) {
            for (int field = 0; field < records.width(); field++) {
                see(records.data(), records.start(row, field), records.end(row, field), records.line(row));
            }
        }
    }

    /** For use once the whole file has been seen. */
    void requireCsv() throws FileFault {
        if (mayBeText && firstEscapeLine > 0) {
            throw new FileFault(
                            Code.FILE_UNSUPPORTED,
                            "it seems to be in COPY's text format, which is not read: it has tabs, and each backslash begins"
                                    + " an escape. Export it with FORMAT csv. If it is CSV, export it with another delimiter"
                                    + " or with FORCE_QUOTE")
                    .onLine(firstEscapeLine);
        }
    }

    private void see(byte[] text, int from, int to, long line) {
        if (to - from == 2 && text[from] == '\\' && text[from + 1] == 'N') {
            return;
        }
        if (from < to && text[from] == '"') {
            // That format writes a value's own quotes as they are, but no tab or line break.
            for (int at = from + 1; at < to - 1; at++) {
                mayBeText &= "\t\r\n\"".indexOf(text[at]) < 0;
            }
            return;
        }
        for (int at = from; at < to; at++) {
            if (text[at] == '\\') {
                mayBeText &= ++at < to && ESCAPED.indexOf(text[at]) >= 0;
                firstEscapeLine = firstEscapeLine == 0 ? line : firstEscapeLine;
            }
        }
    }
}
