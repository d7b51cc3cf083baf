# 3.9: an unknown ISO 8583 field closed the connection

**Found.** By an earlier model-run review. Every open call on the connection went in doubt.

**Cause.** `IsoField` lacked most fields, each was validated whether or not anything read it, and any parse error was fatal for the connection.

**Fix.** The table has every field of ISO 8583:1987 but the third bitmap. A value is checked only when it is read, so a masked card
number, an empty field and binary data pass. A frame that still does not parse is ignored, since its length locates the next.
A JSON response likewise ignores null properties, which had made a decline unknown.

**Test.** `IsoMessageTest.readsAResponseWithAnAccountIdentification`, `checksOnlyTheFieldsThatAreRead`,
`IsoLinkTest.readsTheResponseThatFollowsUnreadableOnes` and two rows of `HttpLinkTest`.

**On real processes.** With fields 102 and 128 added by a proxy, 120 of 120 payments were approved. With 5 responses truncated,
200 of 200 were approved after 5 inquiries. No connection was replaced.

**Cost.** An unreadable response's call waits for its timeout. The lengths were written without the standard's text at hand, and
only 44, 55, 102 and 128 were tried against independently written bytes. A host with other lengths still needs its own link.

**Lengths.** They were compared with the ASCII packager of jPOS for ISO 8583:1987. It differs in fields 93 (6 characters) and 96 (16 bytes), and writes binary fields in hexadecimal.
A host that sends those fields in that dialect needs its own connector.
