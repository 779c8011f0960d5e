# The tail of an appended range

Keys that are being appended cannot be spread: [their home follows them](../src/home/tail.h), leaves them where they are, and gives away the rest.
