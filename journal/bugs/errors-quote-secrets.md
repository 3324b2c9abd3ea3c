# Configuration errors quoted a misspelled key's secret, and a URL's password

Status: fixed. Area: Access.

A model tester suspected it from the code. Only the key's name decided whether its value was secret.

An unknown key's text is now never shown, nor is any value that has a colon and `@` or `?`. The cost is a less complete message, which
still names the file, the line and the key.

Three new cases of `ConfigTest.ErrorsDoNotQuoteSecrets` show it.
