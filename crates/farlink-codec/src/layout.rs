//! The primitive widths of a packed element, which is all that byte-order conversion needs to know about a type.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The primitive widths of one packed element. A message is that element repeated, possibly with a partial last one.
///
/// ```
/// use farlink_codec::Layout;
///
/// // struct { position: [f32; 2], flags: u16 }
/// let layout = Layout::sequence([Layout::primitive(4).repeat(2)?, Layout::primitive(2)])?;
/// let mut data = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10];
/// layout.swap_bytes(0, &mut data);
/// assert_eq!(data, [4, 3, 2, 1, 8, 7, 6, 5, 10, 9]);
/// # Ok::<(), farlink_codec::LayoutError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "WireLayout", into = "WireLayout")]
pub struct Layout(Node);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Node {
    Primitive(u8),
    Tree(Arc<Tree>),
}

/// Adjacent runs have different units, and a unit that is a tree has several runs and repeats at least twice.
/// Each level therefore doubles the size, which bounds the depth of every recursion by 62.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Tree {
    runs: Vec<Run>,
    /// The count of runs at all levels.
    total_run_count: usize,
}

/// `unit`, repeated over the bytes `start..end` of the enclosing element.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Run {
    unit: Layout,
    start: u64,
    end: u64,
}

/// Why a layout cannot be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// The element is larger than [`Layout::MAX_SIZE`].
    #[error("the packed element is larger than {} bytes", Layout::MAX_SIZE)]
    SizeOverflow,
    /// The element has more than [`Layout::MAX_RUN_COUNT`] runs.
    #[error("the type has more than {} runs of primitives with different widths", Layout::MAX_RUN_COUNT)]
    TooManyRuns,
    /// A serialized layout is not one that this crate writes.
    #[error("the serialized layout is malformed")]
    Malformed,
}

impl Layout {
    /// Untyped bytes, which are never converted.
    pub const BYTES: Self = Self::primitive(1);
    /// The most runs in one element, at all levels. Adjacent fields of one width form a single run.
    pub const MAX_RUN_COUNT: usize = 1024;
    /// The largest element, in bytes.
    pub const MAX_SIZE: u64 = 1 << 62;

    /// Returns the layout of one integer or floating-point value of `width` bytes.
    ///
    /// # Panics
    ///
    /// If `width` is not 1, 2, 4, 8 or 16.
    pub const fn primitive(width: usize) -> Self {
        assert!(is_valid_width(width), "width must be 1, 2, 4, 8 or 16");
        Self(Node::Primitive(width as u8))
    }

    /// Returns the layout of an array of `count` such elements.
    pub fn repeat(&self, count: u64) -> Result<Self, LayoutError> {
        if count == 1 {
            return Ok(self.clone());
        }
        let mut builder = Builder::default();
        builder.push_run(self.get_period(), self.get_size().checked_mul(count).ok_or(LayoutError::SizeOverflow)?)?;
        Ok(builder.build_layout())
    }

    /// Returns the layout of `fields`, packed one after another.
    pub fn sequence(fields: impl IntoIterator<Item = Layout>) -> Result<Self, LayoutError> {
        let mut builder = Builder::default();
        for field in fields {
            match &field.0 {
                Node::Primitive(width) => builder.push_run(&field, u64::from(*width))?,
                Node::Tree(tree) => {
                    tree.runs.iter().try_for_each(|run| builder.push_run(&run.unit, run.end - run.start))?
                }
            }
        }
        Ok(builder.build_layout())
    }

    /// Returns the size of one packed element in bytes.
    pub fn get_size(&self) -> u64 {
        match &self.0 {
            Node::Primitive(width) => u64::from(*width),
            Node::Tree(tree) => tree.runs.last().map_or(0, |run| run.end),
        }
    }

    /// Returns the unit of an array layout, or else `self`. It describes the same messages in fewer serialized bytes.
    pub fn get_period(&self) -> &Layout {
        match &self.0 {
            Node::Tree(tree) if tree.runs.len() == 1 => &tree.runs[0].unit,
            _ => self,
        }
    }

    /// Returns the width of the primitives if all have the same one.
    pub fn get_uniform_width(&self) -> Option<usize> {
        match self.get_period().0 {
            Node::Primitive(width) => Some(usize::from(width)),
            Node::Tree(_) => None,
        }
    }

    /// Returns the largest primitive boundary of a message that is at most `offset`.
    pub fn align_down(&self, offset: u64) -> u64 {
        let Some(phase) = offset.checked_rem(self.get_size()) else { return offset };
        match &self.0 {
            Node::Primitive(_) => offset - phase,
            Node::Tree(tree) => {
                let run = &tree.runs[tree.find_run(phase)];
                offset - phase + run.start + run.unit.align_down(phase - run.start)
            }
        }
    }

    /// Reverses the bytes of each primitive in `data`, the bytes of a message from `offset`.
    ///
    /// A primitive that `data` holds only in part is left unchanged. No argument causes a panic.
    pub fn swap_bytes(&self, offset: u64, data: &mut [u8]) {
        let period = self.get_period();
        let Some(mut phase) = offset.checked_rem(period.get_size()) else { return };
        match &period.0 {
            Node::Primitive(width) => {
                let partial_size = (phase.wrapping_neg() & u64::from(width - 1)) as usize;
                swap_primitives(*width, data.get_mut(partial_size..).unwrap_or_default());
            }
            Node::Tree(tree) => {
                let mut remaining = data;
                let mut run_index = tree.find_run(phase);
                while !remaining.is_empty() {
                    let run = &tree.runs[run_index];
                    let size = (run.end - phase).min(remaining.len() as u64) as usize;
                    let (part, rest) = remaining.split_at_mut(size);
                    match run.unit.0 {
                        Node::Primitive(width) if phase == run.start => swap_primitives(width, part),
                        _ => run.unit.swap_bytes(phase - run.start, part),
                    }
                    remaining = rest;
                    run_index = if run_index + 1 == tree.runs.len() { 0 } else { run_index + 1 };
                    phase = tree.runs[run_index].start;
                }
            }
        }
    }
}

impl Tree {
    fn find_run(&self, phase: u64) -> usize {
        self.runs.partition_point(|run| run.end <= phase)
    }
}

const fn is_valid_width(width: usize) -> bool {
    matches!(width, 1 | 2 | 4 | 8 | 16)
}

fn swap_primitives(width: u8, data: &mut [u8]) {
    macro_rules! swap_as {
        ($integer:ty) => {
            for value in data.as_chunks_mut().0 {
                *value = <$integer>::from_le_bytes(*value).to_be_bytes();
            }
        };
    }
    match width {
        2 => swap_as!(u16),
        4 => swap_as!(u32),
        8 => swap_as!(u64),
        16 => swap_as!(u128),
        _ => {}
    }
}

/// Merges adjacent runs and enforces the limits.
#[derive(Default)]
struct Builder {
    runs: Vec<Run>,
    total_run_count: usize,
}

impl Builder {
    fn push_run(&mut self, unit: &Layout, size: u64) -> Result<(), LayoutError> {
        if size == 0 {
            return Ok(());
        }
        let start = self.runs.last().map_or(0, |run| run.end);
        let end = start.checked_add(size).filter(|end| *end <= Layout::MAX_SIZE).ok_or(LayoutError::SizeOverflow)?;
        if let Some(last) = self.runs.last_mut().filter(|last| last.unit == *unit) {
            last.end = end;
            return Ok(());
        }
        self.total_run_count += match &unit.0 {
            Node::Primitive(_) => 1,
            Node::Tree(tree) => 1 + tree.total_run_count,
        };
        if self.total_run_count > Layout::MAX_RUN_COUNT {
            return Err(LayoutError::TooManyRuns);
        }
        self.runs.push(Run { unit: unit.clone(), start, end });
        Ok(())
    }

    fn build_layout(self) -> Layout {
        match &self.runs[..] {
            [run] if run.end == run.unit.get_size() => run.unit.clone(),
            _ => Layout(Node::Tree(Arc::new(Tree { runs: self.runs, total_run_count: self.total_run_count }))),
        }
    }
}

/// The serialized form. It is flat, so deserialization does not recurse, and is rebuilt through the constructors.
#[derive(Serialize, Deserialize)]
enum WireLayout {
    Primitive(u8),
    Postfix(Vec<Token>),
}

#[derive(Serialize, Deserialize)]
enum Token {
    Primitive(u8),
    Repeat(u64),
    Sequence(u16),
}

fn append_tokens(layout: &Layout, tokens: &mut Vec<Token>) {
    match &layout.0 {
        Node::Primitive(width) => tokens.push(Token::Primitive(*width)),
        Node::Tree(tree) => {
            for run in &tree.runs {
                append_tokens(&run.unit, tokens);
                tokens.push(Token::Repeat((run.end - run.start) / run.unit.get_size()));
            }
            tokens.push(Token::Sequence(tree.runs.len() as u16));
        }
    }
}

impl From<Layout> for WireLayout {
    fn from(layout: Layout) -> Self {
        if let Node::Primitive(width) = layout.0 {
            return Self::Primitive(width);
        }
        let mut tokens = Vec::new();
        append_tokens(&layout, &mut tokens);
        Self::Postfix(tokens)
    }
}

impl TryFrom<WireLayout> for Layout {
    type Error = LayoutError;

    fn try_from(wire: WireLayout) -> Result<Self, LayoutError> {
        let parse_width = |width: u8| {
            is_valid_width(width.into()).then_some(Self(Node::Primitive(width))).ok_or(LayoutError::Malformed)
        };
        let tokens = match wire {
            WireLayout::Primitive(width) => return parse_width(width),
            WireLayout::Postfix(tokens) if tokens.len() > 2 * Self::MAX_RUN_COUNT + 1 => {
                return Err(LayoutError::TooManyRuns);
            }
            WireLayout::Postfix(tokens) => tokens,
        };
        let mut stack = Vec::new();
        for token in tokens {
            let layout = match token {
                Token::Primitive(width) => parse_width(width)?,
                Token::Repeat(count) => Self::repeat(&stack.pop().ok_or(LayoutError::Malformed)?, count)?,
                Token::Sequence(field_count) => {
                    let start = stack.len().checked_sub(field_count.into()).ok_or(LayoutError::Malformed)?;
                    Self::sequence(stack.drain(start..))?
                }
            };
            stack.push(layout);
        }
        stack.pop().filter(|_| stack.is_empty()).ok_or(LayoutError::Malformed)
    }
}
