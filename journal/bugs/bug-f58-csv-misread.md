# F58: `merchant import` misread four kinds of file

**Found by.** A model-run tester of a7cef10.

**How it showed.** An address with a line break was refused. Repeated headers with a byte order mark or another letter case, and the reference `1E+11`, were imported.

**Cause.** The search for an unclosed quote took punctuation for separators, headers were compared exactly, and the pattern for rounding required a fraction.

**Fix.** In an ignored column, a separator before a space is punctuation, unless the row has an unpaired quote or the file has such separators outside quotes. The first version examined only the header for those, and the model-run tester of the fix made it drop two merchants silently.

**Test.** Three tests at the end of `MerchantCsvReaderTest`.

**On real processes.** The script and the tester's script pass.

**Cost.** A file in which only the rows between two stray quotes have spaces after their separators is valid CSV with one long cell, and is read so.
