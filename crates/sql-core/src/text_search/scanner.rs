//! Reads the parts that the text formats of `tsvector` and `tsquery` share.

use crate::functions::is_space;

pub(super) struct Scanner<'a> {
    pub rest: &'a str,
}

impl<'a> Scanner<'a> {
    pub fn peek(&self) -> Option<char> {
        self.rest.chars().next()
    }

    pub fn take_if(&mut self, predicate: impl FnOnce(char) -> bool) -> Option<char> {
        let character = self.peek().filter(|it| predicate(*it))?;
        self.rest = &self.rest[character.len_utf8()..];
        Some(character)
    }

    pub fn accept(&mut self, expected: char) -> bool {
        self.take_if(|it| it == expected).is_some()
    }

    pub fn take_while(&mut self, predicate: impl Fn(char) -> bool) -> &'a str {
        let part;
        (part, self.rest) = (self.rest).split_at(
            self.rest
                .find(|it| !predicate(it))
                .unwrap_or(self.rest.len()),
        );
        part
    }

    /// Returns whether any text remains.
    pub fn skip_spaces(&mut self) -> bool {
        self.take_while(is_space);
        !self.rest.is_empty()
    }

    /// A number that is too large saturates.
    pub fn take_number(&mut self) -> Option<u32> {
        let digits = self.take_while(|it| it.is_ascii_digit());
        (!digits.is_empty()).then(|| digits.parse().unwrap_or(u32::MAX))
    }

    /// Without quotes, it ends at a space, a colon or one of `terminators`. Returns `None` if it is empty or unterminated.
    pub fn take_lexeme(&mut self, terminators: &str) -> Option<String> {
        let (mut lexeme, is_quoted) = (String::new(), self.accept('\''));
        loop {
            let is_end = |it: char| match is_quoted {
                true => it == '\'',
                false => is_space(it) || terminators.contains(it) || it == ':',
            };
            lexeme.extend(self.take_if(|it| it == ':' && lexeme.is_empty()));
            lexeme += self.take_while(|it| it != '\\' && !is_end(it));
            if self.accept('\\') {
                lexeme.push(self.take_if(|_| true)?);
            } else if is_quoted
                && self
                    .accept('\'')
                    .then_some(())
                    .map(|()| self.accept('\''))?
            {
                lexeme.push('\'');
            } else {
                return Some(lexeme).filter(|it| !it.is_empty());
            }
        }
    }
}
