# F61: archive names took the locale's digits

**Found by.** A model-run tester of a7cef10.

**How it showed.** Under `ar_EG` the archiver did not recognize its own files.

**Cause.** `String.formatted` follows the default locale.

**Fix.** `Main` sets the root locale, which covers every other use too.

**Test.** `ProcessTest.formatsAsciiDigitsInEveryLocale`, which fails without the fix.

**On real processes.** The script passes.

**Cost.** None.
